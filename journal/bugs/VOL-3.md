# VOL-3: a restore took a running replica off its data, for a copy that had been rejected

## Found by

A model tester, who tried to break the fixes of [OPS-1](OPS-1.md) and [K2](K2.md).

## How it showed

In format 2 a replica was abandoned and then went back to its first folder. After an upgrade and the restore of an earlier backup, it was moved to the empty one.

## Cause

The higher serial always won. In format 2, going back kept the lower one.

## Fix

A folder on which the replica was seen to run beats one on which it was not, and `volume resume` asks about the higher copy. After the restore of a backup of format 2 it asks about every spare of a replica that was not seen to run; that part has no test of its own.

## Test

`after_a_restore_a_replica_stays_where_it_ran_and_the_operator_is_asked_about_a_higher_copy` in `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail without the fix.

## Cost

In those cases the operator must choose a copy, or add `--force`.
