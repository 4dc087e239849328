# ZA-5: replicas started on each other's disks, mounted at the volumes

**Found by** a model tester, at 743731aa.

**How it showed.** Two volumes each had an ext4 disk, formatted in the same second. After a crash the disks were swapped, and each replica served the other's keys. Release 0.6.0 does the same.

**Cause.** The seal lies outside the volume, and `FolderId::is_other_than` goes by birth time alone. The root of an ext4 disk is born on a whole second.

Open.
