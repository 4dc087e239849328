# LST-24: a server listed one endpoint of five for 0.3 s

**Found by** the promise checker, on seed 264871.

**How it shows.** It was its first answer after a cut, while the relays were split. [REJ-2](REJ-2.md) had the same signs.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
