# ADM-10: the removal of a mount point never ended, and deleted what was later put there

**Found by** a model tester, at c88506b.

**How it showed.** A spare folder was the mount point of a disk. Its host emptied it every 10 s, and so deleted the only data when an operator put
that there.

**Cause.** A mount point cannot be deleted, so it stayed in the host's report and the order stood.

**Fix.** A folder that holds nothing is not reported as a volume, and counts as deleted. `volume list` shows each pending removal, and a moved copy
has a name of its own.

**Tests.** `volume_safety::the_removal_of_a_folder_that_is_a_mount_point_ends_once_it_is_empty`, which failed without the fix. The tester's case
passes, once it follows the rename of a moved copy.

**Cost.** None.

**Left.** A disk that is mounted on one volume inside the folder is not emptied. That removal stays listed until the disk is unmounted.

**State.** What is left is on purpose, since a removal that enters a mount can delete other data ([PUB-15](PUB-15.md)). [Volumes](../../docs/volumes.md#looking-and-removing) says so.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
