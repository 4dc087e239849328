# XCA-1: routers no longer avoided a gRPC replica that timed out every call

**Found by** a model tester.

**How it showed.** One of two replicas sent its headers early, and ended each call at its deadline. 26% of calls failed, against 3% in 0.4.0.

**Cause.** An unreleased change had routers excuse a caller's short deadline, as hosts do. The balancer was then told of a quick success.

**Fix.** The balancer is told of a failure. The promise's figures still excuse it.

**Test.** `a_replica_that_sends_headers_and_then_times_out_is_avoided`. Of its 300 calls, 137 fail without the fix, and 3 with it.

**Cost.** None.

**Left at first.** If the caller cancels first, the balancer still takes early headers for an answer, as in 0.4.0.

**Timed.** `tailbound-proxies cost --services go --rounds 1 --seconds 8` ran c8604420 and b4cd8bd9 in turn, which differ by several fixes of the router.
It carried 26,087, 24,080 and 25,652 requests for a second of CPU before, and 25,019, 23,589 and 24,130 after, or about 4% fewer.

**The rest is fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `a_replica_that_sends_headers_and_then_hangs_until_its_callers_leave_is_avoided`.
