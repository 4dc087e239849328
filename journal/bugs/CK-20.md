# CK-20: hosts are slow to leave a stalled relay while the leader is cut off

**Found by** the promise checker, on seed 827267.

**How it shows.** Their pauses between dials had grown, and an endpoint was withdrawn for 1.4 s. [The runs](../promise-checker-runs.md#five-servers) have the trace.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
