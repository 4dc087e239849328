# YTH-1: a start-up's bursts still freed a job that had slowed down

**Found by** a model tester.

**How it showed.** A job began with a few large uploads. If it then sent a little every 3 s, it kept 81 to 87% of its rate in a breach. If it sent steadily and made up for any wait, it was never parked, which is YTH-3. Release 0.4.0 held both.

**Cause.** The rhythm of [BRE-1](BRE-1.md) outlived its bursts. [XTH-2](XTH-2.md) had bounded only a steady job's speed.

**Fix.** Once the next burst is overdue by the longest gap again, only what came after the last one counts.

**Test.** `nor_do_they_count_once_smaller_bursts_have_taken_their_place` and `nor_do_they_spare_it_from_being_parked`.

**Cost.** A job with very uneven gaps loses its rhythm in a long one, and then waits as a new job does.

**Left.** In a breach that begins before the next burst is overdue, the job is held to a share of its start-up's speed.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
