# OPS-1: `volume remove --unused` deleted a stopped job's only data

## Found by

A model tester.

## How it showed

Stop, copy, `volume move`, and `volume remove --unused` before the `apply`. Both the spare and the home were deleted, and the replica started empty.

## Cause

`--unused` took whatever no running job needed. A stopped job needs nothing, nor does one that is forgotten or whose present version has no volumes.

## Fix

It asks what the data is. It takes spares, and homes at or above the replica count of a job that is known, has volumes, and got its present
version after the last restore.

Two more ways to lose the only copy were closed. The source of a move is deleted only once the replica has started on the copy, which may never
have arrived. And a folder that a host merely found is passed over unless it is known to be older than the home.
`volume remove --replica N --copy NUMBER` removes such a spare.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `unused_spares_a_home_whether_its_job_is_stopped_changed_or_long_gone`
- `the_source_of_a_move_is_deleted_only_when_the_replica_has_started_on_the_copy`
- `a_homes_disk_in_another_host_is_removed_only_by_its_number`

## Cost

Ten minutes after a job has stopped, `--unused` no longer takes its scaled-away replicas; `--replica N` does. Logs of format 2 keep the old rule.
