# HOST-15: the log understated what a full disk dropped

**Found by** a model tester at c88506b.

**How it showed.** A replica printed 47 KiB on a full disk and restarted. The log said "up to 6 B".

**Cause.** The count began at 0 with each launch, and with each keeper.

**Fix.** It is kept in the task's bookmark (see [CHK-2](CHK-2.md)), which is overwritten in place.

**Test.** `output::tests::the_next_keeper_and_the_next_launch_go_on_where_the_last_left_off`. It uses the new file, so it was not run without the fix.

## A task that ends before there is room

It left no note, since the count was deleted with the task. Nor did one that printed nothing more.

**Fix.** The bookmark is moved into the log's folder at the task's end, which needs no room, and a read adds the note from it. That folder is now made at the
launch. For a running task the keeper tries the note each second.

**Test.** `full_disk::dropped_output_is_noted_for_a_task_that_has_ended_or_fallen_silent`, which fails on the earlier program.

**Cost.** For a task that prints nothing, a folder is made and removed.
