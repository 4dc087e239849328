# TOP-1: after the upgrade, `status` advised overwriting a moved volume's latest data

**Found by** a model tester, at c6735949.

**How it showed.** The second release moved a replica, which ran on the copy and was stopped. After the upgrade it did not start, and `status` said to copy the stale source over it.
The same followed the restore of a backup that 0.3.0 had saved during a move.

**Cause.** A folder without `.arrived` was taken for one that no task had run on, but those releases wrote no such note. The refusal of a second move made the same claim, and pointed to the stale source.

**Fix.** A folder that already has the move's name may have been run on. Both refusals now say that it may be the newer one, and neither gives a command that overwrites it.

**Tests.** `nobody_is_told_to_overwrite_a_folder_that_the_replica_may_have_run_on`, and `a_move_from_before_the_upgrade_is_verified_and_unused_leaves_its_source`.

**Cost.** Such a replica still waits until the move is repeated with `--unverified`.

**What failed.** Starting it unasked needs proof that it ran, since it may be half a copy. Format 2 keeps ended tasks for minutes, and its folders have no notes.
The notes of 0.3.0 also hold for a stale spare that an operator has renamed.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
