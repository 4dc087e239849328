# RUN-12: a larger `cpu` that needed a move reserved its room twice

## Found by

A model tester.

## How it showed

It was refused beside an empty host. With two empty hosts, a job of one replica was granted two.

## Cause

After granting the moves, admission looked for empty places in its copy of the job from before them, and filled them again.

## Fix

It reads the job again after the moves.

## Test

`a_replica_that_must_move_for_more_cpu_is_granted_room_once` in `crates/core/planner/tests/decisions/resizes.rs`, seen to fail without the fix.

## Cost

None.
