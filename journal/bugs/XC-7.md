# XC-7: a waiting version's secret could be deleted

**Found by** a model tester, in 0.6.0.

**How it showed.** The version was then dropped, after its migration had run.

**Cause.** The check looked only at jobs, and the version was in none.

**Fix.** It belongs to its job, and its secrets and certificates count as used. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_version_that_waits_keeps_its_team_and_its_secrets`.

**Cost.** None.
