# The router against its specifications

A model read the router's own code against the rules for intermediaries. It had gRPC's `PROTOCOL-HTTP2.md` open, and parts of RFC 9110, 9112 and 9113; the rest was from memory. Framing is left to hyper and `h2`, which were not reviewed.

| Rule | Finding |
|---|---|
| RFC 9112, 3.2.2: the target's host replaces `Host` | **Broken in a host's router,** and fixed |
| RFC 9112, 9.5: watch for an answer while sending a body | **Broken** when the replica then closed, and fixed |
| RFC 9113, 6.8: streams above a `GOAWAY` were not processed | Kept by the router. **Broken in the port's meter,** and [fixed](bugs/declined-streams.md) |
| RFC 9112, 6.3: drop `Content-Length` beside `Transfer-Encoding` | Kept by hyper, for answers too. Now tested |
| RFC 9110, 7.6.1: drop a connection's own fields | Kept |
| gRPC: trailers-only refusals, a percent-encoded message, `UNAVAILABLE` for a broken connection, cancellation | Kept |
| RFC 9110, 7.6.3: add `Via` | Not kept, by choice. Programs should behave as they do with no router, and nginx by default stops compressing when it sees `Via` |
| RFC 9110, 7.6.2: lower `Max-Forwards` | Not kept, for the same reason |
| RFC 9110, 15.2: pass on interim answers | Not kept. The router answers `100 Continue` itself, and drops 103 |
| gRPC: `grpc-timeout` | Passed unchanged, so a hedge's deadline is a little long. The caller's cancellation still ends it |

## Fuzzing

| Parser | Test |
|---|---|
| The gateway's checks of a head, its routes, and the rewriting of fields | `router/tests/calls/damage.rs`: 6,000 damaged heads, each of which is refused or reaches the replica plain |
| Routers' datagrams | The same file: damaged copies of real ones, in both directions |
| Protocols at a service's port, OTLP, the codec, the feed, frames and enrolment | Each had such a test already |

The new tests found nothing.
