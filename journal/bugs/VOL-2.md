# VOL-2: the order for one spare deleted several

## Found by

A model tester, who tried to break the fixes of [OPS-1](OPS-1.md) and [K2](K2.md).

## How it showed

Two hosts had a spare of one number. `volume remove --copy` deleted both, and with them the latest data.

## Cause

The new order named a serial and no host.

## Fix

It is refused if several match, and `--host` chooses.

## Test

`a_homes_disk_in_another_host_is_removed_only_by_its_number` in `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail without the fix.

## Cost

None.
