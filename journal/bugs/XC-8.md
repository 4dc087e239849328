# XC-8: a removed team's service started in a new team of that name

**Found by** a model tester, in 0.6.0.

**How it showed.** The team was removed while its first version waited. That later ran with the new team's secret.

**Cause.** The team's check looked only at jobs, and the version was in none.

**Fix.** A first version that waits makes a job, which has not ended. The check itself is unchanged. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_version_that_waits_keeps_its_team_and_its_secrets`.

**Cost.** None.
