# CK-16: a server answered 429 while it joined a peer's history

**Found by** the fault run. About 30 s after a split of over five minutes healed, the server that had been cut off refused 13 plain reads, because its readers had been busy for 2 s.

**Cause.** Inferred, since that run's history was not kept. In a kept run of the same faults, the same server answered nothing for 2.4 s, and that ended as it logged that it had copied a peer's history.
It joined its own cells to the copy while it held the history's lock, which every read of a job needs. After a long split nearly every cell differs.

**Fix.** The seconds are joined before the lock is taken. A test checks that this gives the same windows.
In the next run, on a busy machine, reads still waited for up to 1.8 s while hosts resent their seconds. Those shared one hold on the lock up to a number of cells, which does not tell their cost.
A hold now ends after 10 ms, and passes the lock to whoever waits.

**Left.** Each second that a returning host delivers revises what is expected of it in all the seconds that it still owes. With many brief services that is quadratic in the length of the split,
and it leaves many cells that hold no request. That is why there were so many to join.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
