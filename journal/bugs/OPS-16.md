# OPS-16: a copy back to an earlier host merged with the old files there

## Found by

A model tester.

## How it showed

The manual's steps for a move, to a host that the replica had once left. A queue delivered a message that it had deleted.

## Cause

The copy had the name of the spare on that host, so `rsync` and `cp` merged the two.

## Fix

A move gives a new serial ([OPS-7](OPS-7.md)), so the two differ. They can still share a name if the replica never started on the host in between, or was moved
in format 2. That move is refused, and the refusal says to delete the spare and copy again, or to choose it with `--copy`.

A move was also accepted while the replica was between two launches, so that it could write after the copy. It is now refused while a host that is heard has any task on the folder.

## Test

In `crates/core/planner/tests/decisions/volume_orders.rs`, seen to fail with the old rules put back:

- `a_replica_that_returns_to_a_host_shares_no_name_with_what_it_left_there`
- `a_copy_that_would_merge_with_a_spare_is_refused`
- `a_replica_between_two_launches_is_not_moved`

## Cost

A replica that cannot start must be stopped before it is moved.

## What the random test found

`volume_disks.rs`, beside those tests, models hosts' disks under random moves, removals, silences and restores of any earlier backup. It broke the first version
of this fix in six seeds, all with a restore between a copy and the replica's first start on it. A copy that a host had merely found was taken for the operator's
fresh one, though the replica had run on since; and a home that had never been used outranked a folder that had. The ledger now notes which copies are
outdated, and `volume resume` asks when serials cannot tell. 20,000 seeds then passed, of which the test runs 500.

## State

Fixed, judged by reading. [Checksums](../verified-copies.md) replaced the refusal of a copy that would merge, and its test. `a_copy_is_compared_with_the_home_whenever_it_was_found_and_however_it_is_named` covers the case.
