# OPT-1: a power cut just after a volume move emptied the data

## Found by

A model tester, following the manual's steps for a move.

## How it showed

The replica started on a whole copy, the source was removed, and the new host lost power. It came back `ready` with 0 of 50 confirmed keys.

## Cause

The copy was counted from the page cache. Its new name and its note were synced, and its files never were.

## Fix

Before a task first starts on a folder, whether moved or put back, the agent syncs the disks that hold it. That is done beside the count, off the supervisor's thread.
If it failed there, or the copy was still awaited as it began, it is done again before the rename and the note, and an error then stops the launch.

## Test

`power_cut::a_copy_of_a_volume_that_a_replica_has_started_on_outlasts_a_power_cut`. Without the fix the file was empty.

## Cost

That first start waits for all that is unwritten on those disks, other programs' files included.
