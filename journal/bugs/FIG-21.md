# FIG-21: a hung two-way gRPC stream was not counted

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, at c88506b.

**How it showed.** 150 of 600 calls failed, and Tailbound had 450 good ones.

**Cause.** A call waited only once its client had closed its side.

**Fix.** A call whose first message is whole may be waiting. It fails if its client cancels after the target. It is never overdue, since the client may have more to send, and is unknown after 10 s.

**Tests.** In the requests crate: `http2::a_call_that_is_left_open_fails_if_its_client_gives_up_on_it`. Seen to fail without the fix. The tester's case now gives: 150 of 600 failed.

**Cost and limits.** A client that streams to the service, pauses for longer than the target and then cancels counts as a failure. The two look the same.

## Since [one source](../one-source-for-requests.md) counts requests

The limit cannot be fixed: a client that waits for an answer and one that pauses send the same frames before they cancel. Both count as failed, which is never falsely good. Calling both unknown would stop a hung service from being `broken`.

**A client that sends a second message** is now unknown: `http2::a_client_that_streams_and_then_cancels_may_not_have_waited`. The rest is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
