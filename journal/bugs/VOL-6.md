# VOL-6: a replica started empty on a copy that had broken off

## Found by

A model tester, who tried to break the fixes for moves.

## How it showed

The manual's steps for a move, with a copy that had the dot files and an empty volume. The replica started empty, and `--unused` then deleted the source.

## Cause

An empty volume in a copy was taken for a drained one, since nothing said what the source had held.

## Fix

When a task's last process has ended, and before that is reported, its host adds each volume's number of entries and bytes to the note that is copied along.
A copy with less counts as missing. The next launch clears the figures, so a backup of a running replica is not held to them.

## Test

`a_replica_does_not_start_on_a_copy_that_broke_off` in `crates/tailbound/tests/hosts/volume_orders.rs`, seen to fail without the fix, and a unit test in `crates/node/agent/src/volumes/replica.rs`.
With the comparison taken out, the first failed: the replica was started.

## Large volumes

That count stops at 5,000 entries, since the agent waits for it, so a larger copy that broke off later passed. Now the order to move has the old host count its folder in full, on
another thread. The ledger passes the result on, and the new host counts the copy before the first launch. If the old host is silent or has lost the folder, a large copy waits for the operator's word.

A full count at each end of a process was weighed. It needs no message, but delays every restart and deploy of a large volume, and leaves [SEC-3](SEC-3.md).

A folder that is known to be a copy is not counted, since it may itself be half of one. The new copy must equal the count ([RDE-1](RDE-1.md)).

`a_large_copy_that_lacks_one_file_is_not_started_on`, in the same file, fails on the earlier program.

## A host that joined after the backup

After a restore, `volume resume` went ahead while such a host was down, and its replica could then start empty or on an old copy. The signed list of revocations, which
servers and relays keep, now names the hosts with volumes too, and the command is refused while one of them is missing.

`after_a_restore_volumes_wait_for_a_host_that_joined_after_the_backup` fails on the earlier program, which keeps no such list. The known bug's control shows the refusal, and on that program its absence.

## Cost

A walk of at most 5,000 entries and a synced write at each end of a process with volumes, and another write at the next launch. A move waits for two full walks, or for a dead host to be marked lost.
The list is signed and sent again when a host gets its first volume. New fields in disk format 3, wire format 4 and the agent's record 3.

## Replaced

Counts let a stale PostgreSQL copy pass, since its files had the same sizes. [Checksums](../verified-copies.md) have replaced all the counting above.
With no checksum of the source, a move needs `--unverified`. With no list of hosts, `volume resume` needs `--force`.

The tests are `peers/stale_copy.rs`, and `after_a_restore_that_no_list_has_survived_tokens_and_volumes_wait_for_an_admin` in `hosts/volume_orders.rs`.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
