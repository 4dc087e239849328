# RFG-5: a stall went unseen where clients half-close

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, in the first fixes of the parsers.

**How it showed.** 210 of 510 requests timed out, and the promise stayed `holding`.

**Cause.** The fix of PUB-2 left out every request whose client had closed early and then reset the reply.

**Fix.** Each task keeps score of whether such clients take their prompt replies. Where most do, their requests can be overdue, and a late reply counts even if it is reset. Where only some do, it is unknown.

**Tests.** `clocks::a_stall_is_seen_where_clients_close_their_side_and_wait`, seen to fail without the fix. The tester's case has 210 of 510 failed.

**Cost and limits.** A task that has stalled before any such client has taken a reply is not seen to.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed, with its limit. A late reply to a client that closed its side with its request, and then reset, is unknown unless such clients are known to wait. Test: `clocks::a_stall_is_not_dropped_before_any_client_that_closes_its_side_has_been_answered` in `crates/core/requests/tests/records/`.
