# XC-5: a waiting version started though its migration never succeeded

**Found by** a model tester, in 0.6.0.

**How it showed.** `rollback migrate` stopped the awaited run and ran the old migration, and the service started after that.

**Cause.** The version asked for the latest run at each look.

**Fix.** It names its runs when it is accepted, and uses the batch runs' index of followers. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_version_keeps_to_the_run_that_it_came_with`.

**Cost.** A changed migration drops a version that waited for the old one. Applying the folder makes a new one.
