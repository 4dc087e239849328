# REC-1: a slow clock at a start erased the history

**Found by** a model tester.

**How it showed.** A server that started two days behind dropped all that was dated later. Its peers then copied it, and all three said
`kept` for a missed promise.

**Cause.** The store took its own past for the work of a fast clock and deleted it, on the word of one clock. A copy was judged by the count
of deltas alone.

**Fix.** A server with a history waits up to 4 s for the other servers' clocks. If time is still behind, the history stands still for a
minute. Then it makes room for the present, but leaves the later slices on the disk, and takes them back when time leaps over them. A copy
keeps each cell of the old history that is fuller. In the other direction, seconds and minutes on disk now age by what has been recorded
since, so a fast clock deletes none.

**Test.** `clocks::a_slow_clock_erases_nothing_however_long_it_lasts` and `a_fast_clock_counts_nothing_twice_and_deletes_no_second` in the
archive.
It was seen to fail on the released code.

**Cost.** A restarted server that hears no relay settles nothing for 4 s. The disk keeps seconds and minutes for up to two hours longer. If
time stays behind for hours, new minutes replace old ones of the same date. Up to four seconds before the step may keep a low coverage.

**What went wrong on the way.** A review proposed setting the file aside after an hour. That would lose the weeks whenever a clock had been
ahead for long, so it was not built. Two older tests expected the last rolled day to lose its seconds, and now look one day further back.

**Still open.** Once a clock that stays behind reaches dates that were recorded before, its minutes replace those. The expected failure
`a_clock_that_stays_behind_until_it_repeats_recorded_minutes_erases_none` loses all 600 such seconds. We weighed adding each new minute to the stored one, as a leap does, and did not build it.
After a copy from a peer and a restart, the disk can also have minutes that are later than the memory's, and those hold the very same requests. They would count twice.
A fix must first store which minutes a rewind left behind.
