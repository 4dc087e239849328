# DEP-12: one broken replica holds up the drain of a stop-first job's other hosts

**Found by** a model tester, on the fixes for [CHK-1](CHK-1.md) and [RUN-7](RUN-7.md). c88506b went on after 60 s.

**Kept on purpose.** Going on takes a second replica down, which is how a group of three lost its majority. The drain names its blocker, and the changelog lists the wait as a cost.

**The wait now ends.** A deploy's fails after five minutes without a step, and a drain's after a minute, each with the replica or host that is in the way. Both go on when that is mended.

**Tests.** `stalls::the_wait_for_a_stop_first_version_ends_and_names_the_dead_host`, `a_slow_download_is_no_stall`, and the command line's `a_drain_is_stuck_once_it_has_been_blocked_for_a_minute_with_no_progress`.
