# RAG-2: a batch task with no keeper uses a retry on a disk that others filled

## Found by

A model tester, in the fix of [RHO-6](RHO-6.md). Half of it is older.

## How it showed

With agent and keeper dead, 4 of 4 tasks failed for good at `retries = 0`. Before that fix their exits were lost, and they ran again. After a keeper's death alone, some fail so on both builds.

## Cause

The excuse needs what the task wrote, and the reaper's note has only its exit.

## Fix

The note also holds what the task wrote and how short the disk was. The next keeper reads that, and so does one that has adopted the task.
A keeper writes the same note for a task that ends on a full disk, since it too may be gone before the agent is back.

## Test

`full_disk::a_task_that_fails_on_a_full_disk_is_excused_whenever_its_keeper_dies`. Its first half was seen to fail without the fix. The race of an adopted task has no test of its own.
