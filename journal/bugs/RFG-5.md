# RFG-5: a stall went unseen where clients half-close

**Found by** a model tester, in the first fixes of the parsers.

**How it showed.** 210 of 510 requests timed out, and the promise stayed `holding`.

**Cause.** The fix of PUB-2 left out every request whose client had closed early and then reset the reply.

**Fix.** Each task keeps score of whether such clients take their prompt replies. Where most do, their requests can be overdue, and a late reply counts even if it is reset. Where only some do, it is unknown.

**Tests.** `clocks::a_stall_is_seen_where_clients_close_their_side_and_wait`, seen to fail without the fix. The tester's case has 210 of 510 failed.

**Cost and limits.** A task that has stalled before any such client has taken a reply is not seen to.
