# FLR-9: a job that catches up in small calls is parked

**Found by** a model tester, in a review of the fix of [FLR-1](FLR-1.md).

**How it showed.** Senders of 500 to 2,000 bytes a call stayed frozen until the breach ended. The manual gives them 12%, and says that only a backlog in "one system call" parks a job.
It showed in 3 of 3 runs, one of them on a crowded CPU, and in 1 of 2 before that fix. The control, with a bounded backlog, was not run.

**Cause.** The floor meters what a run moved, however many calls it took. The manual now says so.

**Tried and undone.** A run of 1 ms after each long wait, in place of 10 ms. Of four real senders, one was parked, against two. But that one let out 19 s of work, against 10 s, since the freezer is not that exact.
A larger lump is worse than a frozen job, so such jobs are still parked. There is no expected failure.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
