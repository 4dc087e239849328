# CK-7: a leader heard nothing from a relay for 13 s after its link recovered

**Found by** the promise checker, once.

**How it shows.** The link had been slow and lossy for 8 s. Its hosts' reports waited, and an endpoint stayed withdrawn.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
