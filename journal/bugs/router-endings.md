# The router misreported how a request or a stream had ended

**Found by** a model tester, with nginx, Node.js, grpcio and gunicorn as replicas.

| How it showed | Cause | Fix |
|---|---|---|
| Half an answer looked whole to an HTTP/1.0 caller, and a killed router ended TCP streams cleanly | A plain close sends a FIN | Sockets are set to reset from the start, until they are shut down in order |
| 520 of 20,000 HTTP/2 requests to a healthy nginx got 502 | It sends `GOAWAY` after 1,000 requests, and the streams that it declined counted as sent | They go again, as do those with `REFUSED_STREAM` |
| A gRPC stream whose replica died ended as `INTERNAL`; without the router it is `UNAVAILABLE` | The router reset the stream | It sends trailers |
| An upload that a live replica left unread for 30 s got 502 | `TCP_USER_TIMEOUT` also counts time with a full window | `TCP_INFO` is read, and only unanswered packets count |
| Four slow readers of 8-byte messages failed another caller's request | `h2` closes a connection on which many small frames wait | That budget is off towards replicas; the windows remain |
| A gRPC caller that cancelled hundreds of calls at once lost its other calls | `h2` allows 20 such streams | It allows 10,000 |
| A test of a stalled upload hung in 1 run of 48 | The upload held the whole window of a shared connection | Such a connection gets no new streams |
| After a burst, gunicorn's sync workers answered nobody else | A connection that lost a race was kept with nothing written to it | It is closed |

**Not chosen.** Reading `GOAWAY` from hyper's error would have been a few lines. But by its source, hyper's client gives that same error to a stream that was
opened just before the `GOAWAY` came, which the replica may have processed. So the router uses `h2` directly.

**Tests.** `declined.rs` and `failures.rs`, in `router/tests/calls`.
