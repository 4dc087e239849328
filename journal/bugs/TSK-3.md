# TSK-3: a host that was shutting down took work, and kept its stopped replicas

**Found by** a model tester, on the fixes that followed c88506b. The fix for [SPEC-5](SPEC-5.md) caused it.

**How it showed.** While one task saved its state, a stopped replica was not replaced, and new tasks were placed on the host and never started.

**Cause.** A shutdown only held back launches. The servers were told nothing.

**Fix.** The host says that it is not at work, so it gets nothing new. It declines committed tasks that have no process, which the planner then replaces, and gives back best-effort ones.

**Test.** `stalls::a_host_that_is_going_down_gives_up_its_stopped_replicas_and_takes_no_work`, which failed without the fix.

**Cost.** A replica without volumes moves to another host even if the reboot is quick.
