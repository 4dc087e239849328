# HOST-8: `volume remove` let a replica run twice

## Found by

A model tester.

## How it showed

With the replica's host cut off, `stop`, `volume remove` and `apply` were all accepted, and two copies took writes.

## Cause

A task that was told to stop did not count as using its volumes. With the home removed, a grant had no rival to wait for.

## Fix

A removal is refused while any task has the folder. For a silent host the refusal points to `volume abandon`, and says to make sure that the machine is off.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `volumes_are_not_removed_until_their_task_is_known_to_have_ended`

## Cost

`stop` followed at once by `volume remove` is refused; scripts need `stop --wait`.

## What was weighed

Allowing it on a host that is heard is not safe either: that host may fall silent before the task has ended.
