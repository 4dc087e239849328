# XC-9: `wait` succeeded after the new version was dropped

**Found by** a model tester, in 0.6.0.

**How it showed.** It reported on the old version.

**Cause.** The job's latest work left a dropped version out.

**Fix.** The latest work is the newest version, unless a client withdrew it. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_rollback_undoes_only_the_version_that_waits_or_was_dropped`.

**Cost.** None.
