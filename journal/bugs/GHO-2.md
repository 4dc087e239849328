# GHO-2: a replica without root waited after draining its own spool

**Found by** a model tester.

**How it showed.** While the agent was down, the main process ended, and its daemon then emptied the volume. The replica waited for an operator.

**Cause.** The fix of [BOP-22](BOP-22.md) took an empty session for a task with no process.

**Fix.** That part is undone: the keeper notes the time only with cgroups.

**Cost.** Without cgroups, a volume that is emptied while the agent is down is not missed, as in 0.5.0. So that half of BOP-22's test now needs root.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script passes.
