# DEP-4: every version of a worker that exits to be restarted was rolled back

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** It exited with 0 every 20 s, as its old version had.

**Cause.** Any two restarts in the minute after a rollout counted.

**Fix.** A replica counts only if its last life was under 10 s, or it has been down for 30 s.

**Tests.** `bad_versions::a_worker_that_is_restarted_after_each_spell_of_work_keeps_its_version`, seen to fail without the fix.

**Cost and limits.** A version that crashes after 10 s or more of each life stays, as at c88506b. A worker with shorter lives is still rolled back.

**Later.** [APP-1](APP-1.md) closed most of what this left, and has the rest.
