# A proxied call gives what a direct one would

Covers PUB-26 to PUB-33, LCL-5, FVE-1, XCA-1, MRE-3, GFI-1, GFI-8 and RFI-3. Model testers found them.

| Cause | Change | Options left aside |
|---|---|---|
| hyper tidies messages only when it writes HTTP/1, and cannot send `100 Continue` over HTTP/2 | `inbound.rs` serves HTTP/2 with `h2`, for routers and gateways alike. It sends no body for HEAD, 204 or 304, and `Transfer-Encoding: gzip` is decoded | Writing the frame into hyper's stream needs the stream's number, which hyper hides |
| A gateway's HTTP/2 connection had the window of four streams | Every stream has its own. [Admission](proxy-admission.md) bounds the memory | |
| A failed write ended both directions of a tunnel, and a reset dropped what the kernel still held | The other direction is read out first, and the reset waits while the peer takes bytes | |
| A pool believed every replica that did not say `Connection: close` | It stops reusing the connections of one that has closed unannounced and never answered twice | Resting each connection until the replica has proved itself loses nothing, but costs sound replicas up to 20 ms, or hangs a server that takes one connection at a time |
| An answer counted as good from its head | The rest is owed, unless its type is a stream's. A gRPC message is owed once it has begun | |
| Routes were matched by backtracking over each part | A route is compiled to a regular expression, which takes one pass and also evaluates a blank's own expression | |

Of 2,000 POSTs to real uWSGI, a gateway lost 40 and a router 9. Both now lost none.

## Comparing with direct calls

curl fetched 26 odd answers and 12 odd paths directly, and through both proxies over HTTP/1.0 and 1.1, and through the gateway over HTTP/2. That found four more differences, now mended:
folded fields, a space before a field's colon, a field with an invalid name, and `Connection` among trailers.

These still differ. The libraries refuse a status line with two spaces, a chunked HTTP/1.0 answer, and a few unescaped characters in a URL.

## What no proxy can fix

- A replica that closes now and then without a word, just as a request is written, looks the same as one that read the request and crashed. To send it again could do it twice.
- An HTTP/1 caller that closes its sending side sends the same FIN as one that has gone.
- A gRPC answer that hangs between two messages looks the same as a quiet stream.
