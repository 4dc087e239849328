# RUN-11: a stop-first rollback that stumbled never went on

**Found by** a model tester, at c88506b.

**How it showed.** The job stayed `failed`, with two of three replicas on the unwanted version.

**Cause.** No outdated replica got a turn while the rollout was failed, and it stayed failed while one was left.

**Fix.** A failed rollout with nothing to go back to goes on, one proven replica at a time.

**Tests.** `bad_versions::a_rollback_that_stumbles_goes_on_and_is_no_longer_failed`, seen to fail without the fix.

**Cost and limits.** None.
