# RHS-5: a replica starts on half of a backup after the task folder is emptied

**Found by** a model tester, at 20266f3b.

**How it showed.** A replica waited because its data was missing. Half of a backup was put back, and the host then crashed and lost its task folder. The replica started, and served two of its four keys.

**Cause.** The `missing` marker, which makes the replica wait for the operator, is kept only in the task folder.

**Open.** No fix has been tried yet.

**Test.** `rhs-5-half-a-backup-starts.py` in `tests/known-bugs/moves` is expected to fail.
