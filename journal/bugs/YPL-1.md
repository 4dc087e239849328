# YPL-1: an automatic rollback kept a failed scale, and the bad program served on

**Found by** a model tester. It came with the fix of [WCO-4](WCO-4.md), and was never released.

**How it showed.** A stop-first service was deployed, and scaled from 3 to 4. The fourth replica could not start, and two others crashed. The rollback never replaced the last bad replica, and a manual `rollback` then undid the good deploy.

**Cause.** The rollback kept the count of 4, and failed by the fourth replica. A stop-first job gets no turn while one place is down.

**Fix.** An automatic rollback keeps a raised count only after a canary, whose added replicas run the old program.

**Test.** `rollbacks::an_automatic_rollback_does_not_depend_on_a_replica_that_failed_its_scale`. It checks the count and the rollback's end, but its fourth replica could run the old program.

**What was left.** Once an automatic rollback had itself failed, a manual one went a version further back. If it then recovered, `wait` called the deploy a success.
A job kept only its latest failure, and the rollback's own displaced the deploy's. `Job::rolled_back_failure` now reads the history.
`rollbacks::an_automatic_rollback_that_has_failed_still_counts_as_the_deploys_undoing` was seen to fail without that.

**Cost.** Going further back after a failed rollback takes `--to`, which the refusal names.
