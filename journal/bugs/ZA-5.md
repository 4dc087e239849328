# ZA-5: two volumes' disks are swapped, and each replica starts on the other's files

**Found by** a model tester, at 743731aa.

**Trigger.** Each replica's `PATH/data` is an ext4 disk. Both were formatted in the same second, as a set-up loop does. The host crashes, and the disks come back in each other's place.

**Expected.** Both wait.

**What happened.** Both are ready, each with the other's key.

**Runs.** 2 of 2. With the disks formatted a second apart (`--control`) both wait. 0.6.0 has it too.

**Cause,** from reading the code. The seal lies outside the volume, so it stays in place. After a crash only `FolderId::is_other_than` tells (`wire/src/seal.rs`), by birth time alone. `mkfs.ext4` gives the root a birth in whole seconds, and disks cloned from an image share theirs. The file system's id is not compared.

**Open.** [Its test](../../tests/known-bugs/moves/za-5-swapped-volume-disks-are-served.py) is expected to fail.
