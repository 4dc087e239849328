# RHO-6: on a full disk the reaper cannot note an exit

## Found by

A model tester, retesting [K13](K13.md).

## How it showed

With agent and keeper dead and the disk full, a task that exited with 0 was run again.

## Cause

The note is a new file, with no room set aside.

## Fix

None. It takes three faults, and the manual allows the repeat. A spare would cost a write at every launch.

## Test

`tests/known-bugs` keeps its script.
