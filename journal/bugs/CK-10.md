# CK-10: a paced sender kept over half of its rate in a breach

**Found by** the fault run's `paced jobs` check, in about one run of four: 53, 54 and 61%. It failed CI.

**Causes.** There were two, and both come from the floor's belief that it alone stops a job.

1. A job with no known speed gets trial runs of two whole ticks, and its bytes are not metered until those end. When a cap left it only a part of each tick,
   no run was whole, so the trial never ended and the job kept its full rate. Both kept histories show this. In the one where we looked at the processes,
   the sender had been replaced 8 s before the breach, and was frozen before its speed was known.
2. A job's speed was taken from its second tick after a thaw. On a busy machine it may do nothing in the first, and send its whole backlog in the second.
   A traced run showed one such tick raise the baseline from 1,633 to 2,461 kB/s. The next agent inherits that figure, so the errors can add up.

The history of the run that failed in CI was not kept, so we do not know which of the two it met.

**Fix.** The first bytes after a break, and the rest of that burst, never count towards a job's speed, in whichever tick they come. A trial run that is cut short
was followed by the longest wait, 10 s. A job that catches up in its trial pays for all that it moved, at the price of a lump.

**A third cause.** After that fix, a writer kept 72% in one more run, whose history was not kept either. A trial run that seemed to be held by a cap was spared the wait.
But a writer with calls of 1 MiB seems so whenever one tick's calls happen to match a cap that it is far below on average. With such calls and caps added, the test's seed 44 kept 89%.
A run was then spared only if the cap held it in every tick. Sparing none was stricter, but kept a capped writer from letting go of a lock for 14.6 s.
Beyond the test's 5,000 seeds, seed 17,282 still kept 51% of one breach.

**The common cause.** Bytes with no baseline were free unless some special case noticed them. Both failures at 470.6 s of that run came seconds after `long-split` healed, which replaces the host's batch jobs.
A model with late ticks and starved runs still gave 89% after the three fixes. [Those special cases are now gone](../unmeasured-bytes.md), and the clock bounds such bytes.
No history of the 72% was kept and no real run repeated it, so which path it took is still inferred.

Real processes then showed three more paths on that code. [FLR-1](FLR-1.md) tells how the rule changed.

**Wrong guesses.** Socket buffers draining when a cap was lifted: each burst was exactly one second's backlog, so nothing had been buffered. A meter that lost the job's
socket: the traced run counted every burst. Charging the trial once, not three times: the wait was then just long enough to build a full backlog, and a newcomer kept 60% of 5 s.

**Test.** `it_is_halved_whatever_else_has_held_it_back_before_and_during_the_breach` draws caps, freezes, late thaws, replacements and new agents at random.
Before the fix its third seed kept 89%. The fault run, its limits and its seeds are unchanged.

**Cost.** A job that uses the disk or network, and has no measured speed, waits up to 10 s at a time while the floor is on.
