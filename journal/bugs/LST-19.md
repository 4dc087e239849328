# LST-19: restarts and kills came seconds late on a crowded machine

**Found by** the promise checker, on seed 440427.

**How it shows.** A new agent also missed 2 s of requests. [The runs](../promise-checker-runs.md#what-broke) suspect the kernel's lock of [K22](K22.md).

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
