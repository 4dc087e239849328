# XU-3: a version that had never run was blamed for an incident

**Found by** a model tester, in 0.6.0.

**How it showed.** The old version got a surge during a long migration, and the likely cause was a deploy.

**Cause.** The acceptance of a waiting version is a `submitted` event, and its drop a `rollout_failed`. Both passed for a rollout's.

**Fix.** The search for causes leaves both out. See [the essay](../versions-and-runs.md).

**Test.** `causes::a_version_that_has_not_started_is_no_cause`.

**Cost.** None. The events keep their kinds.
