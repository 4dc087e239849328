# RHS-4: without root, a replica runs twice after the task folder is emptied

**Found by** a model tester, at 20266f3b.

**How it showed.** A replica's server had a session of its own. Its agent was stopped, the task folder was emptied, and the agent started again. Two processes then wrote to one volume.

**Cause.** Without cgroups, the keeper's `kill_all` misses a child that has called `setsid`. The fix of [BOP-11](BOP-11.md) relies on the keeper there.

**Open.** No fix has been tried yet.

**Test.** `rhs-4-rootless-replica-runs-twice.py` in `tests/known-bugs/moves` is expected to fail.
