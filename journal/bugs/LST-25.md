# LST-25: a deploy waited too briefly after an outage

**Found by** the promise checker, on seed 264871.

**How it shows.** Twice, replicas were stopped about 4.8 s after writes had failed for 6.4 s. [The runs](../promise-checker-runs.md#stricter-checks-since-those-runs) say how the check may overstate an outage.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
