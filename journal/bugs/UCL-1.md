# UCL-1: cancelled hedges counted as failures

**Found by** a model tester, in 0.4.0.

**How it showed.** Clients saw 0.71% late, and the report said that 1.42% had missed.

**Cause.** A request that is slow on any replica was a miss at two hosts.

**Fix.** The router marks a hedge with a header, and its host leaves it out if it is late or cancelled. The first copy is older, so it counts as the miss. A hung replica still shows by its first copies, and in the routers' counts of attempts.

**Test.** `records/hedges.rs`, and `only_a_hedge_is_marked_as_one_for_its_replicas_host`.

**Cost.** Replicas see one more header. Where spans count the requests, a hedge's span still counts. A first copy that loses after every target is one miss, but shows as failed and not as late.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
