# PUB-15: a clean-up deleted the files of a folder that was bound beneath it

**Found by** a model tester, at 273a428. Another found that the removal of a volume which is itself a mount point never ended.

**How it showed.** `volume remove` deleted all 20 files of a folder that an operator had bind-mounted inside the volume.

**Cause.** The agent's walk knew a mount only by its device number, which a bind mount shares. A server's erasure, the consensus store, the process backend and `tailbound dev`
used `remove_dir_all`, which enters every mount.

**Fix.** The walk compares the mount's number too, on the very handle through which it then enters. It is now the crate `tree`, and all of those places use it.
The agent also leaves a mount point among the working folders or logs alone.

A replica's folder that is itself a mount point is not emptied either. After a move, the old and the new folder may show one network share,
and a second model tester showed that removing the old one deleted the live data.

**Undone.** The first fix also emptied a single volume that was a disk of its own, so that its removal would end. That tester lost data through it in two ways.
Disks that are formatted in the same second look alike to a replica's notes, so another job's disk was emptied after two had swapped places. It also followed a link at the replica's folder.
We then emptied only a whole local disk at the replica's folder, and a third tester swapped two of those. Such a removal now waits for the unmount, like any other.

**Tests.** The three in `hosts/mounts.rs`, and `a_folder_that_is_bound_beneath_from_the_same_disk_stays_whole` in `tree`.

**Cost.** A folder with any other mount in it stays `removing` until the operator unmounts that. The agent's log names the mount.
