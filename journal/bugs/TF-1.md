# TF-1, TF-2, TF-3: failed spans were set against the wrong misses

**Found by** a model tester, in the first build with [one source](../one-source-for-requests.md), with a traced Python service.

| Id | Traffic | The client saw | Tailbound had |
|---|---|---|---|
| TF-1 | Plain HTTP. 12 of 1,800 requests got a 504 after 30 s | 12 failures | 22, and `missed` for a promise that was kept |
| TF-2 | HTTPS, under a p50 and a p99 target. 30% took between the two, and 10% got a prompt 500 | 100 failures | None, and never `broken` |
| TF-3 | HTTPS. 4 s of late answers, and 2 s later 4 s of prompt 500s | 160 failures | None |

**Cause.** A failed span was taken to be any miss that the port had counted in the 15 s before the span came. That was too short for a request that the port gave up at 10 s, and too long for late answers from before the span began.
A failure that was taken to be a late request was then recorded only with one that had missed every target, and in TF-2 there was none.

**Fix.** The span's start decides which misses can be its own, and they are kept for 300 s. Requests that missed only some targets, or may have, are a class of their own, and can carry a failure.

**Left.** A request that waits over 15 s for its handler after its client has gone, and then fails, counts twice. Under TLS, refusals and resets still absorb the failed spans of the next 15 s, which are then `unread`.

**Tests.** The first three in `crates/core/requests/tests/records/failures.rs`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
