# RUN-6: an acknowledged `cpu` was never reserved

## Found by

A model tester.

## How it showed

A deploy changed a reserved job's program and its `cpu`, and did not come up. The old program was put back with the new `cpu`. That was accepted and complete, but two replicas kept their old reservation, and the room was sold to another job.

## Cause

Kept replicas were resized only if `cpu` differed from that of the version before. These were kept from the one before that.

## Fix

They are also resized when the new version returns to another revision. A rollback of a job with a promise is left out, since its replicas have the sizes that were measured for that version.

## Test

`replicas_that_are_kept_from_the_version_before_last_get_the_new_cpu` in `crates/core/planner/tests/decisions/resizes.rs`, seen to fail without the fix.

## Cost

Such a version is now refused if the room is not there.
