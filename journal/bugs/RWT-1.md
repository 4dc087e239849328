# RWT-1: a healthy gRPC service with streamed replies over TLS read `unmeasured`

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, in the fix of [K10](K10.md).

**How it showed.** 11 of 125 calls, and 20 of 1,000, were unknown although each had a span.

**Cause.** The client's flow control was taken for calls. A proxy that printed the records' lengths showed grpcio writing a PING and a WINDOW_UPDATE for each open stream in one record: 13 bytes
times any number, and 17 for each of up to two PINGs. Only pairs were known.

**Fix.** Such lengths are flow control while the service's replies take more than two records each. A call can have the same length, so they count again once the service stops sending.
A fixed list of sizes was the first idea. It cannot be long enough for concurrent streams without hiding three calls in thirteen of every service.

**Test.** `tls::the_flow_control_of_streamed_replies_is_no_call_but_calls_of_its_size_are_not_lost`, seen to fail without the fix. The tester's script now has no unknown call.

**Cost.** At a service that streams, a shed call of such a length is not noticed.

**Left.** Calls in which the client streams still read as unknown. A message and its answer have the same lengths and times as a call that was shed beside an open one, so no rule
can call the first good and the second unknown. The script in `tests/known-bugs` now shows that.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed for a job that says `measure = "spans"`, since the port's rounds are no longer compared with spans. Without that line no gRPC service over TLS is `holding`. The test is that of [K10](K10.md).
