# RF5-1: cancels between two targets break the looser one

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester. The fix of [CL5-2](CL5-2.md) caused it.

**How it showed.** Under `p50 under 50 ms and p99 under 2 s`, 3% of clients cancelled at 150 ms. The promise read `broken`, although no request took over 310 ms.

**Cause.** A request whose client leaves after any target has failed, and a failure misses every target.

**Fix.** Only weighed. Counting it as late at its age would call it good for the looser target, which nobody saw. It should be unknown for that one, and a request has one verdict for all. CL5-2's fix stays, since that bug hid hung requests.

**Test.** `figures/rf5-1-cancels-between-two-targets.py` in `tests/known-bugs`, expected to fail.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Such a request misses the targets that had passed, and is unknown for the others. Test: `bounds::a_cancel_between_two_targets_misses_the_tighter_and_is_unknown_for_the_looser` in `crates/core/requests/tests/records/`. The script passes.
