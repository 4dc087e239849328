# BOP-22: a replica started empty on a new disk, or after its files were deleted

**Found by** a model tester, at 273a428.

**How it showed.** An empty disk was mounted over a stopped replica's volume, or the volume's files were deleted. The replica started empty.

**Cause.** `has_lost_its_data` passed every new disk. And nothing told a volume that its task had drained from one that was emptied afterwards.

**Fix.** An empty new disk is a loss. When a task's last process has ended, the agent marks each volume that holds files, and the next launch takes the mark away.
A marked volume that is empty stops the launch, and is no source for a move. The count in a note of 273a428 serves as a mark. Files that are put back into an
emptied folder count as a copy, so the replica waits for the operator's word.

**Tests.** In `volume_safety`: `a_replica_does_not_start_on_an_empty_disk_that_hides_its_files` and
`a_replica_whose_files_were_deleted_while_it_was_stopped_waits_until_all_are_back`. In `replica.rs`: `a_volume_may_be_emptied_by_its_task_and_not_after_it`.

**Cost.** One listing and one empty file for each volume at a task's end. Emptying a volume on purpose now takes `volume abandon`, or the steps that `status` gives.

**What failed.** The first fix also refused an empty copy that was moved with `--unverified`, which an existing test caught.

**A task that no agent saw end** gets its mark [from the next agent](VOS-4.md), which missed a volume that was emptied before then. That agent now also marks a volume whose folder changed after the task had left it.
The time is that of the boot, or of the keeper's `vacated` file. That costs one small write at the end of each launch with volumes. A spool that was empty waits too, if somebody has made and deleted a file in it since.
The tests are `files_that_were_deleted_while_no_agent_ran_are_missed_unless_their_task_still_did` and `files_that_were_deleted_between_a_reboot_and_the_agents_start_are_missed`, which edits the stored boot id.

**Left.** The time is unknown [without cgroups](GHO-2.md), if the keeper was dead too, or if other processes outlived the task's first. Files that were deleted before the reboot are not missed either.
Without a time, a task that drained its spool and ended leaves the same disk as one that ended and was robbed. The first must start, so the second does.
The loss of only some files is not noticed. An operator who deletes a stale lock file leaves the same disk as one who deletes a file by mistake.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
