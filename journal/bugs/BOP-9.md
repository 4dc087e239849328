# BOP-9: a second restore put a replica back on a copy that it left at the first

**Found by** a model tester, on 273a428.

**How it showed.** A replica was moved after a backup, and its new host was down at the restore. After `volume resume --force` the replica went on in its first folder.
A second restore gave it the other folder, which has the higher number, and `volume resume` agreed.

**Cause.** Numbers order the folders of one history. Nothing recorded that the replica had gone on under a lower number in a later history.

**Fix.** A host notes the epoch in a folder's `.epoch` when a task starts there, or is let go on after a restore, and reports it. A higher number does not replace a folder of a later epoch.
`volume resume` is refused while a spare has a later epoch than the folder that its replica would start on. [RVO-2](RVO-2.md) and [RVO-3](RVO-3.md) complete this.

**What failed.** A record in the ledger alone is not enough, since the second restore may use the first backup again.
Letting a confirmed home of a later epoch pass beside a higher spare was tried and undone: a process that had survived behind a partition would have hidden the moved data.

**Tests.** `a_second_restore_does_not_resume_on_the_copy_that_a_replica_left_at_the_first` in `hosts/volume_orders.rs`. In the planner's tests,
`after_a_restore_the_operator_chooses_between_the_highest_copy_and_the_last_used`, and the seeded `that_holds_with_stale_copies_power_cuts_and_moves_that_a_restore_undoes`.

**Cost and limits.** One small write for each replica after a restore, and new fields in disk format 4 and wire format 5. Each later restore asks again until the higher spare is removed.
A folder has no note if its replica has not run since the upgrade, or if its disk was too full for one. Then the numbers alone decide.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
