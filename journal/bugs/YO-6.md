# YO-6: after a restore, a replica whose disk was not mounted started on old or no data

**Found by** a model tester, at 5d7a47e3.

**How it showed.** A replica got a new folder after the backup, with a disk of its own. Its host came back without that disk. `volume resume` asked nothing, and the replica started on its old spare, or empty.

**Cause.** Hosts left empty folders out of their reports, and the restored ledger had no other word of this one.

**Fix.** Hosts report empty folders that have nothing mounted on them apart, as `Holdings::bare`. After a restore, one that the ledger lacks is listed as a missing spare, so the rule for spares that may be newer holds up the resume.
They are not reported among the other folders, since the ledger would then take a folder that a full disk left half made for one that must have data.

**Test.** `an_empty_mount_point_of_a_later_folder_holds_up_a_resume_and_of_a_known_one_does_not`.

**Cost.** A field of cluster version 4. The mount point of a removed volume, once it is unmounted, can hold up a resume in the same way until `--force`.
