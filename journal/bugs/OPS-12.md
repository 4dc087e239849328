# OPS-12: a replica started empty when its volume had gone

**Found by** two model testers, at c88506b.

**How it showed.** The folder at `VOLUME_DATA` was moved away, or was the mount point of a disk that was not mounted. The replica started empty, and
`apply --wait` exited with 0.

**Cause.** The agent asked only whether the replica's folder had any entry, and its own mark was one. It also made `DIR/HOST/` on the root disk when
`DIR` was not mounted, and reported a missing disk as an empty one.

**Fix.** Each volume has a synced note beside it, with its inode, the inode of the folder above and whether it had a disk of its own. A noted volume
that is missing, has lost its disk, or was replaced by another empty folder stops the launch. A drained spool and its copy do not. The task folder
notes where the volumes' disk was mounted. While it is not, the host makes, deletes and reports nothing. A folder counts as deleted only if it is
absent from a parent that is there.

**Tests.** `volume_safety::a_replica_does_not_start_on_a_bare_mount_point_and_does_once_its_data_is_back` and
`no_volume_is_made_beneath_a_disk_that_is_not_mounted`, which both failed against c88506b, and the unit tests in `volumes/replica.rs`, one of which
opens a volume that c88506b made. The testers' four cases pass. The reviewed design noted only mount points, which misses a folder that is swapped for
an empty one between two starts.

**Cost.** A few `stat` calls and reads of the mount table at each launch of a replica with volumes, and a sync when a note changes.

**See also** [BOP-12](BOP-12.md), for a volume that was stopped at the upgrade, and [BOP-22](BOP-22.md), for one whose files were deleted.
