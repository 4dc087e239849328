# WCO-2: `apply --wait || rollback` undid the good deploy before

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** A file that only raised `replicas` failed. The `rollback` then put an older program on every replica.

**Cause.** Such a version gets no automatic rollback, and a manual one passed over it as it does over a scale.

**Fix.** After a failed `apply`, `rollback` returns to the last good version, even if only the counts differ. A second `rollback` is refused, and names `--to`.

**Test.** `rollbacks::a_rollback_after_a_failed_file_that_only_added_replicas_undoes_that_file_alone`, seen to fail without the fix.

**Cost and limits.** A rollback still passes over a failed `scale`, as the manual says. It also passes over a change of `replicas` that has not failed, as when `--wait` has only timed out.
The server cannot tell that script from a user who adds replicas to a bad program and then gives it up.

**A later attempt** refused such a rollback without `--to` (f04cac66). It needed a less strict test, and was undone.
