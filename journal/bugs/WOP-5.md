# WOP-5: a replica's own daemon blocked its successor

**Found by** a model tester. It was in the fix of [VHO-2](VHO-2.md), and was never released.

**How it showed.** Without root, a daemon held the fixed port of the `ready` check. After `restart`, neither the new task nor the rollback started, so the script that would end the daemon never ran.

**Cause.** The agent knew only whether the same task had run.

**Fix.** When a replica's process ends, the agent notes the listening sockets at its fixed ports in the task folder. Those sockets do not hold up the same job. Any other listener does. [XMO-2](XMO-2.md) changed when they are noted.

**Tests.** `a_listener_that_a_replica_left_holds_up_other_jobs_but_not_its_own`.

**Cost and limits.** One query of the kernel and one small file for each fixed port. A daemon of a job that stopped under 0.4.0 counts as a stranger. Without cgroups, `agent-teardown` still misses such a daemon: see [RHS-4](RHS-4.md).

**Rejected.** The listener's environment names its job, but many daemons overwrite that with their title.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
