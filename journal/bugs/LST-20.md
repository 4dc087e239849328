# LST-20: a rollback did not settle, and a throttle outlasted its breach

**Found by** the promise checker, on seed 710737.

**How it shows.** The first took over 100 s, and the second up to 14 s. [The runs](../promise-checker-runs.md) have no more.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
