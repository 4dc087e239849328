# LST-2: after half of the hosts fall silent, some work is replaced slowly

**Found by** a model. The record does not say how.

**How it shows.** Stop-first replicas and batch tasks are replaced on only 1% of the hosts every 10 s. See also [STR-3](STR-3.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
