# RWT-3: each new gRPC connection over TLS added an unknown request

A model tester found this in the fix of [K10](K10.md). With one new channel a second, a healthy service had 24 of 250 requests unread, and was never `kept`. A connection's
settings and first probes are answered like a call, and have no span.

Rounds now count only on a connection that has had 16 quick answers. Shedding on brief connections goes unseen, as it did before.

`calls_on_shared_connections_that_are_shed_before_their_spans_are_unknown` in `crates/core/requests/tests/records/join.rs` has the case. That part was not run without the fix.
The tester's script failed before it, and passes.

**State.** Fixed, judged by reading. Since [one source](../one-source-for-requests.md) counts requests, the port's rounds are not compared with spans, and the test of that has gone. [K10](K10.md) has the present rule and its test.
