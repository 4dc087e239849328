# VOL-6: a replica started empty on a copy that had broken off

## Found by

A model tester, who tried to break the fixes for moves.

## How it showed

The manual's steps for a move, with a copy that had the dot files and an empty volume. The replica started empty, and `--unused` then deleted the source.

## Cause

An empty volume in a copy was taken for a drained one, since nothing said what the source had held.

## Fix

When a task's last process has ended, and before that is reported, its host adds each volume's number of entries and bytes to the note that is copied along.
A copy with less counts as missing. The next launch clears the figures, so a backup of a running replica is not held to them.

## Test

`a_replica_does_not_start_on_a_copy_that_broke_off` in `crates/tailbound/tests/hosts/volume_orders.rs`, seen to fail without the fix, and a unit test in `crates/node/agent/src/volumes/replica.rs`.
With the comparison taken out, the first failed: the replica was started.

## Cost

A walk of at most 5,000 entries and a synced write at each end of a process with volumes, and another write at the next launch. A larger volume is only checked
for having that many, so a copy of it that breaks off later is not caught. Nor is one of a folder whose replica last ended under an earlier release, or in a power cut.
