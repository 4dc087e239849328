# LCL-5: the gateway spoils two kinds of answer for HTTP/2 clients

**Found by** a model tester.

**Cause.** The router's `http.rs` passes the length on. hyper drops `Transfer-Encoding`, and has decoded only the chunks.

**Fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `direct::a_transfer_coding_is_undone_for_callers_that_cannot_be_told_of_it`.
