# VOL-4: long after a restore, a new job started on a stale copy

## Found by

A model tester, who tried to break the fixes of [OPS-1](OPS-1.md) and [K2](K2.md).

## How it showed

A job's volumes were removed. Another host then reported an early copy of them, and the job, applied afresh, started on that.

## Cause

In a cluster that had ever been restored, any folder that turned up could become a home.

## Fix

After `volume resume`, only one in a host's first report since the restore can.

## Test

`a_folder_that_turns_up_is_a_spare_unless_a_restore_may_have_lost_it` in `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail without the fix.

## Cost

None.
