# XOP-2: a reboot on an overlay file system was taken for a clone

**Found by** a model tester.

**How it showed.** The agent exited, and its first advice was to empty its data and its volumes. In XOP-3, a real clone served old data because its data folder was a mount point.

**Cause.** [BOP-13](BOP-13.md) knew folders by their inodes. An overlay may number folders anew at each mount, and the first folders of two disks have the same numbers.

**Fix.** The agent compares birth times, and inodes only if a time is missing. It never compares inodes on overlay or FUSE. The error now begins with the step that keeps the data, and asks for no folder to be emptied.

**Test.** `a_folder_is_known_by_its_birth_and_only_failing_that_by_its_inode` in `volumes/origin.rs`.

**Left.** A copy of a disk block by block keeps birth times too. Without birth times, a copy with the same inode is missed, and so is any copy on overlay or FUSE.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
