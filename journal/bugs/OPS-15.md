# OPS-15: a removal that a forgotten host never carried out deleted a replica's only data

## Found by

A model tester.

## How it showed

A spare on a forgotten host was removed. A dead host's disk was later put into a machine that enrolled under that name, and which deleted the folder.

## Cause

As in [OPS-7](OPS-7.md), the spare and the home had one name. And the order was addressed to a host's name, which outlives the machine.

## Fix

A move gives a new serial. When a forgotten host's name registers again, its pending removals become spares. At any start of an agent, so does one that has the name of the replica's home, which only a move in format 2 can have left.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `an_order_to_delete_outlives_neither_a_restore_nor_its_host`

## Cost

Such a spare must be removed a second time.
