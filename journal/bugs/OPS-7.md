# OPS-7: an old order to delete a spare deleted the live data

## Found by

A model tester.

## How it showed

A backup held a removal that a silent host had yet to carry out. The replica was later moved back to that host. After a restore the host deleted the folder that it was writing to.

## Cause

A moved folder kept its serial, so one name stood for a spare at one time and for the live data at another. An order to delete holds only that name.

## Fix

A move gives the copy a new, higher serial, and its host renames the folder before the first launch. Until the host is known to have done so, the
ledger keeps the earlier serials with the entry, so that the folder counts as the home under any of them.

Folders that were moved before this change still share names. So a restore also turns every pending removal into a spare.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `a_replica_that_returns_to_a_host_shares_no_name_with_what_it_left_there`
- `an_order_to_delete_outlives_neither_a_restore_nor_its_host`

## Cost

A folder's path changes at a move, and one that is a mount point must be mounted at the new path. After a restore, a spare may be listed that is already deleted; removing it again clears it. Disk format 3 and wire format 4.

## What was weighed

Having the host refuse an order that is older than the folder's last use would not help in [OPS-15](OPS-15.md), where the last launch is older than the order.
