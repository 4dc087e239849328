# CLI-8: a first version that had recovered was failed for ever

**Found by** a model tester, at c88506b.

**How it showed.** `wait` exited with 4 for a job that ran well, even after a restart.

**Cause.** The failure was never cleared, and a restart was taken for a rollback.

**Fix.** Rolling out clears that version's failure. A rollback is told by its revision.

**Tests.** `bad_versions::a_first_version_that_recovers_is_no_longer_failed`, seen to fail without the fix.

**Cost and limits.** None.
