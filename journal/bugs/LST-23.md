# LST-23: a server left out two healthy endpoints for a second

**Found by** the promise checker, on seed 581903.

**How it shows.** Slow relays, its own pause and full disks came first. [The runs](../promise-checker-runs.md#the-run-on-040) have a guess. Five scripted attempts did not repeat it.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
