# FIG-21: a hung two-way gRPC stream was not counted

**Found by** a model tester, at c88506b.

**How it showed.** 150 of 600 calls failed, and Tailbound had 450 good ones.

**Cause.** A call waited only once its client had closed its side.

**Fix.** A call whose first message is whole may be waiting. It fails if its client cancels after the target. It is never overdue, since the client may have more to send, and is unknown after 10 s.

**Tests.** In the requests crate: `http2::a_call_that_is_left_open_fails_if_its_client_gives_up_on_it`. Seen to fail without the fix. The tester's case now gives: 150 of 600 failed.

**Cost and limits.** A client that streams to the service, pauses for longer than the target and then cancels counts as a failure. The two look the same.
