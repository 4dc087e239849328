# TOP-7: usage from before the upgrade read 0, with no note

**Found by** a model tester, at c6735949.

**How it showed.** For a period under 0.3.0, `report --by team` listed a team's promises and 0 core-hours.

**Cause.** A converted ledger's meter looked like that of a team that had used nothing.

**Fix.** The conversion dates the meter's first reading. A new meter's is at time 0, so the two differ with no change of format.

**Test.** `usage_is_not_reported_for_the_time_before_a_release_that_metered_it` in `server/stored.rs`.

**Cost.** None.

**Data that 0.4.0 had converted** has no such date. If its oldest `reserved` event is earlier than every meter's first reading, the report now begins at that reading, with the note. Nothing is stored, and no metered use is cut off.
The test is `use_is_unknown_before_the_first_reading_if_a_task_was_placed_before_it` in the ledger's `usage.rs`, seen to fail without the fix.

**Left.** If such data has no `reserved` event from before its conversion, it still gets no note.
