# RAG-2: a batch task with no keeper uses a retry on a disk that others filled

## Found by

A model tester, in the fix of [RHO-6](RHO-6.md). Half of it is older.

## How it showed

With agent and keeper dead, 4 of 4 tasks failed for good at `retries = 0`. Before that fix their exits were lost, and they ran again. After a keeper's death alone, some fail so on both builds.

## Cause

The excuse needs what the task wrote, and the reaper's note has only its exit.

## Fix

Not tried. RHO-6's fix stays, since running a finished task again is worse.

## Test

`tests/known-bugs`, expected to fail.
