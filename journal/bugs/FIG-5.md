# FIG-5: a healthy gRPC service was `broken` after an agent's restart or a large first call

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, at c88506b.

**How it showed.** `NOT_FOUND` counted as a failure, and an excluded long poll as late, for as long as the channel lived.

**Cause.** HTTP/2 refers to headers that it sent earlier. Where those had been missed, every call without a message was taken to have failed, and every call to count.

**Fix.** A new task's packets are copied whole, so a large first call is read. The tables now outlast idleness, and an overflow of the ring that took none of that connection's packets. Where they are missing, a status that cannot be read is unknown, and so is a late or failed call whose path the filter might name.

**Tests.** In the requests crate: `http2::a_status_or_a_path_that_was_indexed_before_the_watch_is_not_guessed`, `http2::tables_outlast_idleness_and_a_loss_of_other_connections_packets`. Seen to fail without the fix. The tester's case now gives: no failures in either mode.

**Cost and limits.** After a restart, 637 of 800 calls were counted and the rest were unknown, until [the tables were handed over](RFG-4.md). One inference is left: after a message, unreadable trailers that lead all others by four calls are taken for success.

## Since [one source](../one-source-for-requests.md) counts requests

The last inference is gone: trailers that cannot be read are always unknown. Test: `http2::a_status_or_a_path_that_was_indexed_before_the_watch_is_not_guessed` in `crates/core/requests/tests/records/`.
