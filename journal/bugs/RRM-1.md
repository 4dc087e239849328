# RRM-1: a deploy failed its load test while a host was lost

**Found by** a model tester.

**How it showed.** In the planner's tests, four replicas that need three to serve were on three hosts after a loss. The next version was out of reach, though its program was as fast.

**Cause.** The fix of [PRO-12](PRO-12.md) had a load test allow for the loss of a second host.

**Fix.** While one of its hosts is lost, a new version is judged and first sized as if all were back. A promise that was accepted also passes if it would with every
host that the cluster knows, as during a drain.

**Tests.** `needs::a_lost_host_fails_no_load_test_of_a_promise_that_was_accepted`, which failed without the fix.
The tester's case passes.

**Cost.** None.
