# LST-12: another job's move took the room of a rollback

**Found by** [the simulator](../../contributing/simulator.md), once.

**How it shows.** The rollback stayed blocked, and a lost replica was not replaced. See also [PRO-10](PRO-10.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
