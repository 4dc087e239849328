# GPR-1: a good version with a cold start was rolled back

**Found by** a model tester.

**How it showed.** Five of a new replica's first nine answers were slow, and requests were few. The deploy exited with 4, and a drain stayed blocked.

**Cause.** The second fix of [WOP-4](WOP-4.md), which was never released, wanted a longer good run than fitted before the deadline.

**Fix.** Misses no longer refuse a replica once its good run is as long as all that came before it. WOP-4's figures were not measured again.

**Test.** `a_cold_start_is_forgiven_though_few_requests_follow` in the planner's `luck.rs`. Only the tester's script was seen to fail without the fix.

**Left.** A cold start that fewer good requests follow still refuses the replica.
