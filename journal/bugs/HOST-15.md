# HOST-15: the log understated what a full disk dropped

**Found by** a model tester at c88506b.

**How it showed.** A replica printed 47 KiB on a full disk and restarted. The log said "up to 6 B".

**Cause.** The count began at 0 with each launch, and with each keeper.

**Fix.** It is kept in the task's bookmark (see [CHK-2](CHK-2.md)), which is overwritten in place.

**Test.** `output::tests::the_next_keeper_and_the_next_launch_go_on_where_the_last_left_off`. It uses the new file, so it was not run without the fix.

**Left.** A task that ends before there is room still leaves no note.
