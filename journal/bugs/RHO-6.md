# RHO-6: on a full disk the reaper could not note an exit

## Found by

A model tester, retesting [K13](K13.md).

## How it showed

With agent and keeper dead and the disk full, a task that exited with 0 was run again.

## Cause

The note was a new file, with no room set aside.

## Fix

The keeper makes the note's file at each launch, and the reaper writes over it.

## Test

`full_disk::a_task_that_ends_on_a_full_disk_with_no_keeper_alive_does_not_run_again`, seen to fail without the fix.

## Cost

One small write at each launch, and one block for each task. It does not help on a file system that never overwrites in place.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
