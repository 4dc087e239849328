# CL5-7: with two targets, a stall went unnoticed until the loosest had passed

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** Under `p99 under 100 ms and p99.9 under 10 s`, a service answered nothing for 9 s. It stayed `holding`, and batch work was throttled only afterwards.

**Cause.** As in [CL5-2](CL5-2.md), the port knew only the loosest target.

**Tried and undone.** While a task answered nothing, requests that were 0.4 s past the tightest target were told of as reminders. The throttle then came after 2.7 s, and not 9.3.
But each reminder counts as a miss, so healthy, quiet services read `broken` ([RF5-2](RF5-2.md), [RF5-3](RF5-3.md)). That was worse, and the bug is open.
Calling every request overdue at the tightest target was rejected too: it gets one verdict, so the controller would never hear that it missed a looser one. It needs a verdict for each target.

**Test.** `targets::a_stall_is_told_of_before_the_looser_target`, which is expected to fail.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. An open request is told of when it passes the tightest target, as a miss of the targets that it has passed, and again at the loosest. Tests: `targets::a_stall_is_told_of_before_the_looser_target` and `bounds::a_stall_misses_each_target_as_soon_as_that_has_passed` in `crates/core/requests/tests/records/`. A few clients that each wait for their one request make only one bad window until the loosest has passed.
