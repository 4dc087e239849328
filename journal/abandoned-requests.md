# A request that its client leaves is unknown

Bug: [watch-3](bugs/watch-3.md).

**Problem.** A request whose client left before the target counted for nothing. A service could hang on a quarter of its requests, and be `kept`, if its clients' timeout was under the target.

**Decision.** The port ends every request with an outcome, and the meter turns `Left` into an unknown request, for the agent and `watch` alike. The separate count and its path in `watch` are gone.
A model tester found three wrong guesses in the first form:

- It called the request good if the service still wrote a whole answer in time. But Go writes an empty `200 OK` *because* its client has left ([ZK-1](bugs/ZK-1.md)), so a hung service was `kept` with all those requests good.
- It left out tasks whose spans count ([ZK-2](bugs/ZK-2.md)).
- It booked the request as unseen, which lowers coverage too, so the report took each for three misses ([ZK-3](bugs/ZK-3.md)).

The hard part is hedging. A router hedges up to 4.5% of requests at half of the target, and cancels the copy that loses. At its host that looks just like a client that left, so every hedged p99 promise would read `unmeasured`.

| Option | Why not, by reasoning and not by trial |
|---|---|
| Let the losing copy run until its target | A stalled replica's copies would be misses, though every caller was answered in time |
| Subtract the routers' count of overtaken copies from the hosts' unknown requests | Two sources, dated by two clocks, and the host's own doubt is decided before they meet |
| Mark the cancellation on the wire, by the reset's code or the packet's TTL | One trick for each protocol, and networks rewrite them |
| Mark every proxied request, and have proxies count all that their callers leave | One rule, but a new header on every request of every job |
| **Mark the first copy of a request that may be hedged** | Chosen |

The mark is the header `tailbound-first-copy`, with the router's own port as in `tailbound-hedge`, so it means nothing if a program passes it on. A host leaves a marked request that is cancelled in time to the proxy.
The proxy counts a request that its caller leaves as unknown if it was marked, or was never sent. So each is unknown once, on one side.

**Cost.** A service whose clients leave more requests unanswered than its promise lets miss reads `unmeasured` and `unknown`. Each idempotent request has about 30 more bytes. While a router of 0.6.0 calls a host of this release, its losing copies
are unknown there. The live state weighs the hosts' and the proxies' unknown requests apart, and the report adds them.
