# BOP-20: after a restore, a stop-first replica ran on two hosts

**Found by** a model tester, at 273a428.

**How it showed.** The replica had moved since the backup. Its first host started it at once, while the second was still stopping it.

**Cause.** After a restore, only replicas with volumes waited for the hosts' reports.

**Fix.** A host that no longer has such a task does not start it, and says so. The planner stops it, and fills the place once every host that is not lost has said that it runs no unknown task.

**Tests.** `turns::after_a_restore_a_stop_first_replica_waits_until_no_host_has_an_unknown_task`, seen to fail without the fix, and the lifecycle's `a_replica_that_may_run_elsewhere_is_kept_but_not_started`.

**Cost and limits.** The replica is down until the slowest unknown task has ended, and has no reservation meanwhile. One new field in assignments, which an agent of 0.4.0 ignores.
A task that the backup had granted but not yet started does not wait. Nor does anything wait for a host that the backup lacks, until it has registered.

**Later.** [The rest was closed](../one-hold-after-a-restore.md).
