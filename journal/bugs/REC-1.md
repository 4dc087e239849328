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

**Cost.** A restarted server that hears no relay settles nothing for 4 s. The disk keeps seconds and minutes for up to two hours longer.
Up to four seconds before the step may keep a low coverage.

**What went wrong on the way.** A review proposed setting the file aside after an hour. That would lose the weeks whenever a clock had been
ahead for long, so it was not built. Two older tests expected the last rolled day to lose its seconds, and now look one day further back.

## When time stays behind

**How it showed.** Once a clock that stayed behind reached dates that were recorded before, its minutes replaced those, and their hour.

**Cause.** A checkpoint took each minute in memory for the whole of that date.

**Fix.** The header stores up to which date the disk may have more than the memory (`Retraced`). A delta that is admitted for such a date is
added to the stored minute and hour too, in the checkpoint that names it. When the memory's minute is written or read, the fuller cell
stands. A leap forward goes the same way, and no longer adds whole minutes.

Adding each new minute to the stored one was rejected: after a copy from a peer, both can hold the very same requests.

**Tests.** In the archive's `clocks`: `a_clock_that_stays_behind_until_it_repeats_recorded_minutes_erases_none`, which was an expected failure,
and the four after it. They ask for exact counts through crashes, copies and failed writes.

**Cost.** Until time passes the latest recorded date, each cell is merged twice and queries read the memory's minutes from the disk too. After
a clock that was a year ahead, that lasts a year. A repeated minute cannot be split into seconds, and of two incidents that overlap it keeps the worse.

**What is left.** Requests that a server has only from a copy, or for an hour that it once fetched from a peer, are never added. It keeps the
fuller time and fetches the sum from a peer. If every server is in that position for one minute, its poorer time is lost.

**On real processes,** a model tester found three faults in repeated minutes.

- A second in which a relay was away counted as unreachable, though every request was served. The fix had caused that. It is mended, and `a_repeated_second_in_which_requests_were_served_is_not_unreachable` tests it.
- If every server's disk is emptied in turn meanwhile, the earlier time's requests are lost, since a copy holds only what is in memory. This is open, and has no test.
- Stored minutes are not shown if nothing is recorded while their dates repeat. This is open too, and has no test.
