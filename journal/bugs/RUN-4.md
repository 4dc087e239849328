# RUN-4: a `scale` made a bad version the last good one

**Found by** a model tester, at c88506b.

**How it showed.** A version that kept exiting was up at the instant of a `scale`. It was never undone, and `rollback` deployed it.

**Cause.** One instant of readiness made a version the last good one.

**Fix.** That is now enough only if it displaces no other program that was rolled out.

**Tests.** `bad_versions::a_moment_of_readiness_does_not_make_a_version_the_last_good_one`, seen to fail without the fix.

**Cost and limits.** None.
