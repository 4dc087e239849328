# VOL-1: `--unused` deleted a found folder that was the only data

## Found by

A model tester, who tried to break the fixes of [OPS-1](OPS-1.md) and [K2](K2.md).

## How it showed

A stopped job's disk was moved to another host, and both agents reported. `volume remove --unused` deleted the folder there.

## Cause

A found folder with the home's name was protected only while the home's host was silent.

## Fix

It is protected unless it is known to be older than the home.

## Test

`a_homes_disk_in_another_host_is_removed_only_by_its_number` in `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail without the fix.

## Cost

Such a folder must be removed with `--copy`.
