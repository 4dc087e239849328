# LATE-1: late seconds were confirmed and thrown away

**Found by** a model tester, who saw it once. It repeated on the released program.

**How it showed.** With 21,000 services, a host was cut off for 19 minutes. None of the 220 requests that failed early in that time was
counted.

**Cause.** A cell older than the oldest minute in memory was ignored, and its delta confirmed.

**Fix.** It goes to its minute and hour on the disk, in the checkpoint that names its delta. An hour that was fetched from a peer takes
none, since it may hold them already; it is fetched again when the peer's is fuller.

**Test.** `a_host_that_returns_after_its_minutes_have_left_memory_is_counted`.
It was seen to fail on the released code. With the fix, the same trial on real processes counted all 420 requests, and all 203 that failed
in the partition.

**Cost.** The file has one more table, under the same format. Such cells show after the next checkpoint.

**The remainder.** A write that met an I/O error was not repeated, since it may have committed, and late cells are added and not replaced. The next checkpoint then confirmed their deltas.
Slices that had left memory since the last good write were lost the same way. A failed checkpoint is now kept and written again as it was, before the next.
The archive skips the repeat if its header is on the disk already. That replaces the code that took apart a checkpoint for which there was no room.

The test is `late_requests_count_once_after_a_failed_write_whether_or_not_it_had_committed`. Without the fix it kept 972 of 1,150 seconds, and those at half of their counts.
The cost is one more write when the disk recovers. This remainder was not shown on real processes.
