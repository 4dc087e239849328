# RRE-3: after a power cut, a log that was being read holds a run of NULs

## Found by

A model tester, in the fix of [RUN-10](RUN-10.md).

## How it showed

648 to 2,764 NULs stood before the restarted task's first line. No line was lost.

## Cause

Probably the read's sync: ext4 then records the size of later appends to that block without their data.

## Fix

None yet. RUN-10 lost lines, so its fix stays. Trimming NULs off the log's end before the first append after a boot should cure it.

## Test

None.
