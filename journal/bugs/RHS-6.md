# RHS-6: an exact copy was refused after an operator had tidied up

**Found by** a model tester, in the fix of [TOP-5](TOP-5.md). It was never released.

**Cause.** A launch noted every folder beside the volumes as a volume. Once such a folder, say `data-old`, was deleted, the source of a move seemed to have lost data.

**Fix.** A launch renews only the notes that exist.

**Test.** `a_volume_that_is_no_longer_named_is_vouched_for_in_a_copy_and_its_stand_in_is_not`.

**Left as it is.** A volume that the job no longer names, and that someone has emptied, still needs `--unverified`. Nothing tells that from a copy that moved its files away.

**Cost.** None.

While such a folder is still there, the source of a move cannot be verified, as before TOP-5. Move it out of the replica's folder first.
