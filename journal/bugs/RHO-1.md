# RHO-1: a full disk's victim failed if it had touched a large file of its job

## Found by

A model tester, in the fix of [K34](K34.md). It was never released.

## How it showed

A task added a line to a 20 MB file from an earlier run. Others filled the disk, and it failed for good.

## Cause

A file that had changed since the launch counted with its whole size.

## Fix

Only files that were made since the launch count, as the manual says. That excused a task that grew an older file: see [RHO-1b](RHO-1b.md). Where a file system keeps no time of birth, the old rule stands.

## Test

`a_task_that_adds_a_line_to_its_jobs_large_file_has_not_filled_the_disk`.
