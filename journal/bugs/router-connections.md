# The router's connections raced without bound, and misled its retries

**Found by** the router's benchmark, the promise checker and a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| One benchmark round ran out of descriptors, and 77% of its requests were late | Each request that found no idle connection opened its own, with a UDP socket, and raced up to four. Losers were closed, and a connection that came free meanwhile was no use to it. So a router that fell behind did several times the work for each request | Requests queue for the first connection to come, new or freed. At most 32 are opened to a replica at a time, spare ones are kept, and callers get a third of the descriptors |
| Two idempotent requests got 502 after 3 s, with a replica in reach. The record shows all three sends going to the replica that hung up | An attempt that was still connecting to a dead host counted as open, so the retry was taken for a hedge. The sound replica was too slow for a hedge, and the fallback was the one that had failed | An attempt stops connecting once another has sent. A hedge never goes to a replica that has failed the request |
| A replica's 413 during an upload became 502 | hyper gives up at a failed write, with the answer unread | Writes to a closed peer are dropped until its answer is read |
| The 502 for a silent host said "dispatch task is gone" | The connection's task was dropped | The socket returns an error that names the silence |
| `GET http://a/` reached the replica as that, with the caller's other `Host` | RFC 9112, section 3.2.2, was followed only by the gateway | The target's host replaces the field |

**Not solved.** An unread HTTP/2 upload can use up its connection's window. A sender cannot hold part of that window back, since a peer need not widen it until it is spent.
So a large upload gets a connection of its own, which works only if its length is declared.

**Tests.** `sharing.rs`, `failures.rs`, `declined.rs` and `passing.rs`, in `router/tests/calls`.

**The collapse** was not seen again whole. A pause of 0.7 s in the benchmark's one router, which makes 12% of a run late by itself, made 22% and 37% late with up to 15,000 descriptors. With the fix it made 14% and 15% late, with up to 7,100.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
