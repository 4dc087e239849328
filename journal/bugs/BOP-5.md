# BOP-5: a copy that a disk snapshot made was not compared

**Found by** a model tester, on 273a428.

**How it showed.** The volume disk was cloned before the stop, and attached to the new host. The replica started on the old data.

**Cause.** A snapshot keeps inode numbers, so the host took the copy for the original folder and skipped the comparison.

**Fix.** [Verified copies](../verified-copies.md) had already fixed it. A host compares every arriving folder, whatever its inodes are.

**Test.** `a_stale_copy_is_refused_though_it_has_the_originals_inodes`, in `hosts/volume_orders.rs`.
