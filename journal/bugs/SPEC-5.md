# SPEC-5: a reboot gave tasks no orderly stop

**Found by** a model's review of c88506b, by reading.

**How it showed.** It was not shown on a machine. The unit leaves tasks running when the agent stops, so they would run until systemd's last sweep,
with their endpoints listed and no `stop_timeout`.

**Cause.** Nothing told the agent that the machine, and not only the agent, was going down.

**Fix.** On SIGUSR1 the agent launches nothing more, withdraws every endpoint, stops every task as usual and exits. Replicas start again after the
boot, and batch tasks are queued again with no retry used. The unit sends the signal only while the system is stopping, waits for the exit, and stops
before a server or relay on the same machine.

**Tests.** `stalls::a_shutdown_lets_every_task_save_and_they_run_again_after_it`, which failed against c88506b, and the lifecycle's test of a
shutdown. The unit passed `systemd-analyze verify`, and its stop command was run against a stand-in for `systemctl`. No real shutdown under systemd
was run.

**Cost.** A shutdown takes the drain delay and the longest stop, up to 15 minutes. systemd also waits that long before it kills an agent that ignores
SIGTERM.
