# XO-2: a replica started on another replica's files

**Found by** a model tester, at 5d7a47e3.

**How it showed.** Two replicas' disks came back in each other's place, or one folder was copied over the other. Each replica turned ready with the other's keys.

**Cause.** A seal did not say whose it was, and the folder's own seal won unless it ranked below the ledger's. So any folder with a high enough generation vouched for itself.

**Fix.** A seal names its folder: the job, the replica and the copy. `Evidence::disowns` is the one test of that, for a start, a move's source, the agent's report and the ledger.
A foreign seal counts as no seal, so only the exact files of the replica's own last seal pass beside it. `--unverified` takes any folder of the same replica, and only `volume accept` takes another replica's.

A seal of 0.6.0 has no name. It is foreign if it describes none of the folders that the known seal does, by their birth times. The replica's next start names it.

**Wrong guess.** A check at the start looked sufficient. But a starting agent reports every seal that it finds, so the swapped one would have replaced the ledger's before the check.

**Tests.** `another_folder_does_not_vouch_for_itself_whichever_release_sealed_it` and the two after it in the agent's `seals/tests.rs`, and the planner's `a_seal_of_another_folder_does_not_replace_the_known_one`.

**Cost.** A field of cluster version 4, about 25 bytes in each seal. A folder that an operator renames for another job or replica needs `volume accept`.
If a folder changed disks under 0.6.0, and its host reboots into this release while the servers are away, its replica waits for the servers.

## What a model tester then found

**ZA-5.** Two disks that were mounted at the volumes, and not at the replicas' folders, were swapped after a crash. `mkfs.ext4` dates a root in whole seconds, so the two had one birth.
A folder's id now has its file system's too, on ext4. Other kinds' ids may change with the device, and disks that were cloned from one image share even that.
The test is `folders_of_one_birth_differ_by_their_disks_if_both_are_known`.

**ZA-6.** `--unverified` took another replica's folder if 0.6.0 had sealed it. A foreign seal with no name is now refused too. So a replica's own backup from 0.6.0, from before its folder last moved, needs `volume accept`.
