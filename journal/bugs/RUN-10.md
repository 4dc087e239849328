# RUN-10: a log follower skipped lines after a power cut

**Found by** a model tester, on the fixes that followed c88506b, which has it too.

**How it showed.** After its host lost power, a client that followed a replica's log by its cursor never got the restarted task's first lines.

**Cause.** A reader was given offsets of bytes that had not reached the disk. After the cut the log was shorter, and new lines took those offsets.

**Fix.** Before the agent answers with bytes of a running task, it syncs the log, the task's record and their folders. An offset beyond the log's end,
as after the loss of a whole disk, is read from the start.

Starting each boot at a far higher offset was ruled out: readers would be told of skipped bytes that never were.

**Test.** `power_cut::a_follower_gets_every_line_once_across_a_power_cut`, on an ext4 that is shut down unflushed. Without the fix lines 11 to 17 were missing. The tester's script passes.

**Cost.** Up to ten syncs for each read that returns a running task's output, most of them of clean files. On a disk that takes over 4 s for that, the read fails and is tried again by a follower. Writing is unchanged.

**The remainder.** If a log was lost whole, and the new one outgrew it before the follower asked again, the follower still skipped. A log now has a random id of 16 bits, which the cursor carries.
The test is `power_cut::a_follower_gets_all_of_a_log_that_began_anew_and_has_outgrown_the_lost_one`.
