# RWT-1: a healthy gRPC service with streamed replies over TLS reads `unmeasured`

A model tester found this in the fix of [K10](K10.md). It is still open: 11 of 125 calls, and 20 of 1,000, showed as unknown although each had a span.

The likely cause is that the client's flow control and probes are answered like calls. Leaving out young connections ([RWT-3](RWT-3.md)) did not help. The sizes of those
frames have not been looked at, and adding them to the control frames in `protocol/tls.rs` is the next thing to try.

The fix of K10 stays, since this says "unknown" of a healthy service and throttles or blocks nothing, while K10 said `kept` of one that failed a tenth of its calls.
