# K2: after a restore, a replica that had been moved started on its old folder

## Found by

It was a caveat in the manual. A model tester wrote the script that showed it.

## How it showed

The replica served the data that it had before its move, beside the copy that still ran. Its newer folder was `spare`.

## Cause

The restored ledger launched the replica where the backup had it, and the two folders had one name, so nothing told which was later.

## Fix

A move gives a higher serial ([OPS-7](OPS-7.md)), and after a restore the highest that a host reports becomes the home. Until `tailbound volume resume`
([OPS-8](OPS-8.md)) a replica is launched only on a folder on which its host had a live process when it first heard of the restore. That also tells
apart two folders of one name, which a move in format 2 left.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `after_a_restore_a_replica_follows_a_move_that_the_backup_lacks`
- `after_a_restore_a_replica_is_launched_only_where_it_was_seen_to_run_or_when_resumed`
- `a_newer_copy_that_turns_up_late_replaces_only_a_home_that_has_not_been_used_since`

## Cost

A replica with volumes that had no process at the restore, as after a power cut, is down until that command.

## What was weighed

Launching once every known host has reported needs no operator. But the usual move is to a new host, which the backup does not know, and which may report last or not at all.
