# RUN-8: a failed load test stopped the replicas that were serving

**Found by** a model tester, at c88506b.

**How it showed.** The first version served with two of three replicas. Its fix failed its load test, and the whole job was stopped.

**Cause.** A job with no last good version was taken for one with nothing running.

**Fix.** The job is stopped only if it has no older replica.

**Tests.** `bad_versions::a_failed_load_test_leaves_older_replicas_serving_though_they_never_rolled_out`, seen to fail without the fix.

**Cost and limits.** The untested replicas keep their room until the next change.
