# RHI-1: a rebooted host's dead replica is listed for a moment

**Tried, and still open.**

**Found by** a model tester, in the fix of [CHK-6](CHK-6.md).

**How it showed.** The host's hello reached the leader late. Followers listed the dead replica for 10 to 80 ms, between the hello's commit and that of its task's status.

**What was tried.** A digest that awaits no report is taken to mean that the agent found no tasks, so the try let only a report end the absence. The dead replica was still listed in 5 of 6 reboots.
It also caused RHI-5, which the same tester found: an agent that registers again after a dead start's late hello has nothing to report, and after its next silence its endpoints never returned.
It was taken back, and `silence::a_host_that_returns_with_a_new_agent_is_listed_only_once_the_ledger_knows_its_tasks` now covers RHI-5.

**Likely cause, not confirmed.** In one traced reboot the listing began before the agent had any status of the task. Its first report may hold only the notice of the host's volumes, since a task that is being launched has no status.
Holding the first report back was not tried, since a task can wait for an answer to such a notice.

**Test.** `tests/known-bugs` keeps its script.
