# XV-5: one bad sector stopped a lone server's history

**Found by** a model tester.

**How it showed.** Every report over that second failed, no later minute was rolled up, and in the end nothing was stored.

**Cause.** A file was given up only if it was absent or failed its checksum. Upkeep kept choosing the chore that needed it.

**Fix.** A file that has given errors for 15 s is set aside, and from then on is absent. Upkeep passes over chores whose files the leader lacks. A lost file blinds its own seconds, and no longer its minute. `doctor` fails until its note is deleted.

**Test.** `the_only_copy_is_set_aside_in_the_end_and_its_seconds_come_back_if_it_is_mended` in `node/historian`, and `a_file_that_the_leader_lacks_holds_up_no_other_minute` in `core/history`.

**Cost.** One more change in the log, under cluster version 4.
