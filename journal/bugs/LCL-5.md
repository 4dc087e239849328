# LCL-5: the gateway spoils two kinds of answer for HTTP/2 clients

**Found by** a model tester.

**Cause.** The router's `http.rs` passes the length on. hyper drops `Transfer-Encoding`, and has decoded only the chunks.

**Open,** with no expected failure.
