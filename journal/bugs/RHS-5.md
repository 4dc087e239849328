# RHS-5: a replica starts on half of a backup after the task folder is emptied

**Found by** a model tester, at 20266f3b.

**How it showed.** A replica waited because its data was missing. Half of a backup was put back, and the host then crashed and lost its task folder. The replica started, and served two of its four keys.

**Cause.** The `missing` marker, which makes the replica wait for the operator, is kept only in the task folder.

**Fix.** The data folder has a copy of each marker. An agent that finds the markers' whole folder gone puts them back. The operator still deletes one file.

**Test.** `volume_safety::a_replica_goes_on_waiting_for_that_word_after_the_task_folder_is_emptied`.

**Cost.** None. A host that loses both folders still forgets.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
