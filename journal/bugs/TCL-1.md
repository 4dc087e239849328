# TCL-1: a new canary downgrades a promoted version's replicas

**Found by** a model tester, at c6735949.

**How it showed.** Version 2 was promoted, and version 3 was applied with a canary when three of four replicas ran version 2.
Those outside the canary's place were restarted as version 1, on volumes that version 2 had written. Nothing had failed.

**Cause.** `Job::release_at` and `has_given_up` give every held place to `stable()`, which is version 1 until the rollout of version 2 ends.

**Open.** No fix has been tried yet.

**Test.** `tcl-1-canary-downgrades-promoted-replicas.py` in `tests/known-bugs/moves` is expected to fail.
