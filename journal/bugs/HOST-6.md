# HOST-6: a removed or abandoned volume came back

## Found by

A model tester.

## How it showed

A host ran for a while without its data disk. When the disk was back, removed and abandoned folders were `kept`, and the job served the old data.

## Cause

The ledger forgot a spare or a removal as soon as a host did not list it, and took any folder that it did not know for one that a restore had lost.

## Fix

A folder that a host once had leaves the books only when the host says that it has deleted it. A folder that turns up is a spare, unless the cluster
was restored and the folder is newer than all that the ledger knows of its replica. `volume list` shows `removing` until the host has answered.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `a_disk_that_is_away_for_a_while_brings_back_nothing_that_was_removed_or_abandoned`
- `a_folder_that_turns_up_is_a_spare_unless_a_restore_may_have_lost_it`

## Cost

A spare that is deleted by hand stays listed until it is removed. A new kind of notice in the log.
