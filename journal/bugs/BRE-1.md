# BRE-1: a job that worked in bursts was not halved

**Found by** a model tester, at 273a428.

**How it showed.** Jobs that moved 6 MiB every 6 s kept their whole rate. [Waiting first](FLR-1.md) hid that for rests of 6 s, but not for [10 s](FLR-7.md).

**Cause.** A job's speed came from its last 2 to 5 s, which hold no burst or too much of one. Debt past 10 s was forgiven, and a rest goes on while a job is frozen.

**Fix.** `halver/rhythm.rs` keeps five minutes of a job's use. If the job rested between two parts of its work, its speed is its mean without the largest burst.
What a job really used is not forgiven, and a burst of its usual size does not park it. A rhythm of bytes that first shows under the floor replaces the trial's guess.

**Test.** `halver/tests/bursts.rs`, with periods of 3 to 60 s, for bytes and CPU. It fails without the fix. The tester's jobs keep 25 to 38%.

**Cost.** A job can owe up to 14 minutes. One that owes over 20 s gets reprieves, as a parked job does.
With the other changes to the floor, the judge's harvest fell from 0.787 to 0.784, and that of `swamped/3` from 0.40 to 0.14.

**What failed.** Counting the idle time before a job's first use left a job that writes once a second with 2%.

**Left.** If a job's bursts of CPU begin only under the floor, its rhythm is not learned, and it is held to a share of what its trial showed.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
