# RHI-1: a rebooted host's dead replica was listed for a moment

**Partly fixed. The tester's script still shows it.**

**Found by** a model tester, in the fix of [CHK-6](CHK-6.md).

**How it showed.** The host's hello reached the leader late. Followers listed the dead replica for 10 to 80 ms, from the hello's commit to that of the first report.

**One cause.** A digest that awaited no report was taken to mean that the agent had found no tasks. It also says so before the agent has its assignment.

**Fix.** Only a report ends the absence. An agent with nothing to report has no endpoints to get back.

**Test.** `silence::a_host_that_returns_with_a_new_agent_is_listed_only_once_the_ledger_knows_its_tasks` now has such a digest, and failed without the fix.

**Left.** Followers still listed the dead replica for 20 to 80 ms in 5 of 6 reboots. In one that was traced, that began before the agent had any status of the task.
The likely cause, which was not confirmed, is that the first report holds only the notice of the host's volumes, and a task that is being launched has no status.
Holding the first report back was not tried, since a task can wait for an answer to such a notice. There is no expected-failure script: it needs a cut between the leader and the relay, which their library cannot make.
