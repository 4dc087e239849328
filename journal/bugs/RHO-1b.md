# RHO-1b: a task that filled the disk by growing an older file was excused

## Found by

A model, reading the fix of [RHO-1](RHO-1.md). It was never released.

## How it showed

A task lengthened a file from its job's last run with `fallocate` until the disk was full, and failed. It was queued again with no retry used, and so would fill every host that has such a file.

## Cause

Only files that were made since the launch counted, and the kernel counts no `fallocate` as written.

## Fix

An older file that has changed since the launch counts with the room that it holds after the last of its data (`litter.rs`). A file that was appended to has none.

## Test

`full_disk::a_task_that_fills_the_disk_by_growing_its_jobs_older_file_fails`, seen to fail without the fix. Its first form reserved the whole file anew at each step,
and still failed with the fix: tmpfs takes pages that are reserved twice for data.

## Cost

A task that writes into its job's older, preallocated file uses a retry if it fails on a full disk, and the unfilled end of that file would give the disk its reserve back.

## Left

No size is known from before the launch. So growth by `fallocate --keep-size`, through a mapping, or with data written after it is still excused.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
