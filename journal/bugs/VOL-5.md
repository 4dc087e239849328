# VOL-5: after a restore, `--unused` deleted a replica that had run until then

## Found by

A model tester, who tried to break the fixes of [OPS-1](OPS-1.md) and [K2](K2.md).

## How it showed

The job was scaled down, backed up, and scaled up again. After the restore its second replica counted as scaled away.

## Cause

The backup's replica count was taken for the latest.

## Fix

Only a version that was declared after the last restore says that a replica was scaled away.

## Test

`unused_spares_replicas_that_may_have_been_added_after_the_backup` in `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail without the fix.

## Cost

Until then, such volumes are removed with `--replica N`.
