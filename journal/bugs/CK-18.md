# CK-18: a host stays unheard after a cut has ended

**Found by** the promise checker, on seed 78420.

**How it shows.** The host hears its relay again, and so keeps a connection on which its own data waits for TCP to retransmit. [The runs](../promise-checker-runs.md#a-host-that-hears-and-is-not-heard) have the trace, and a fix that was weighed.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
