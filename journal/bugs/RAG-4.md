# RAG-4: a task is blamed for its job's older, preallocated file

## Found by

A model tester, in the fix of [RHO-1b](RHO-1b.md).

## How it showed

A write of two bytes made the task, and once a sibling, use a retry on a disk that others had filled.

## Cause

Any change to the file counts its whole unfilled end, by the job's user.

## Fix

None. Telling a write from growth needs the file's size before the launch, and so a search of the disk at every launch. RHO-1b's fix stays, since a task that fills every host in turn is worse.

## Test

`tests/known-bugs`, expected to fail.
