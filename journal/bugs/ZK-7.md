# ZK-7: an outage shrinks the reservation of a TLS service

**Found by** a model tester.

**How it showed.** A dependency answered 500 for 30 s. Its caller, with TLS and no spans, fell from 0.43 cores to 0.27, where the promised rate takes 0.37. Release 0.6.0 has it too.

**Cause.** `tells_cost` does not ask whether errors can be seen.

**Open.** Inside TLS, an error and a cheaper request leave the same packets. A rule that such a service never gets cheaper would also keep the size of its cold start, and was not tried. The promise reads `unmeasured` throughout.
