# OPS-8: after a restore, a job that was applied again started empty, and ran twice

## Found by

A model tester.

## How it showed

The job was made after the backup. It got a new, empty volume if its host had not yet reported, was down, or had enrolled under a new authority. Its data was then `spare`.

## Cause

The ledger made a volume because it knew of none. And a folder's mark stands for the authority, so under a new one every folder was a stranger's.

## Fix

From a restore or recovery until `tailbound volume resume`, no volume is made or removed, and the refusal names that step and any copy that was found. The step
is itself refused while a known host has not reported, or a spare may be newer than its replica's home. A job whose folder was found is accepted without it.

Hosts report their mark, and a new authority keeps the old one's. A backup of format 2 has none, so there the operator chooses the copy that the refusal names.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `after_a_restore_no_volume_is_made_or_removed_until_an_operator_resumes`
- `a_new_authority_knows_the_old_ones_folders_and_asks_about_a_strangers`

## Cost

One more command after a restore or recovery, before a new job with volumes. Each start of an agent logs one more notice.

## What was weighed

Waiting for the known hosts, or for some time, does not cover a host that joined after the backup and is down. Only an operator knows of it.
