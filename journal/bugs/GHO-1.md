# GHO-1: a stranger passed for the job after an agent's restart

**Found by** a model tester.

**How it showed.** Another program took a fixed port between two launches, and the agent restarted. The next version never listened, but was rolled out with that program as its endpoint.

**Cause.** The fix of [YAG-1](YAG-1.md) kept the listeners from before a launch only in memory. The next agent took that for none.

**Fix.** An agent notes listeners at readiness, or at a crash in a cgroup, only for a launch of its own.

**Cost.** YAG-1 is back for a daemon whose agent restarted before the replica became ready or crashed.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script passes.
