# ZD-5: a `rollback` after a failed folder undoes the deploy before

**Found by** a model tester, in changes made since release 0.6.0. That release has it too.

**How it showed.** A folder changed only the `replicas` of one job, and another job in it failed. `rollback` took the first back to its previous program.

**Cause.** `has_deploy_of` takes any new version for one that a rollback would undo, but a rollback skips one that changes only the count.

**Fix.** A version that changed only the count is no deploy to undo, so the rollback must name its version.

**Test.** `failed_applies::a_failed_apply_that_changed_only_the_count_leaves_no_deploy_to_undo`.
