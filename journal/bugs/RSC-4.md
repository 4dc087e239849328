# RSC-4: the keeper froze a task that was saving its work

**Found by** a model tester, on the fixes for [TSK-8](TSK-8.md) and [K21](K21.md). The second caused it.

**How it showed.** A task needed under a second to write 20 MB after its SIGTERM. Its agent was away for 22 s, the keeper let it write 1 to 3 MB, and the next agent killed it.

**Cause.** The keeper knew nothing of stopping tasks, and kept one frozen that moved bytes of which no rate was known.

**Fix.** The keeper reads from each task's record whether it was asked to stop, and gives its job 44% of the time, as the agent does.

**Test.** `the_keeper_lets_a_stopping_task_run_in_every_cycle_whatever_it_uses`.

**Cost.** As for TSK-8.

**Later.** An agent that died within a tenth of a second of the SIGTERM had not yet lifted the job's caps. The keeper now does, and with them the job's quota for the time that both are dead.
The test is `the_keeper_lifts_the_caps_that_a_guard_left_on_a_stopping_task_and_no_others`.
