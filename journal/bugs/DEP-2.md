# DEP-2: an empty host never became drained

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** It had run a job that kept exiting, or a best-effort one that no other host could take.

**Cause.** A drain waited for a proven replica in every place that the host had held.

**Fix.** It does not wait for a place that was down before it, and stops a replica that cannot stay up. It gives up on a best-effort place that has queued for 10 s. The test of that is `a_drain_does_not_wait_for_a_best_effort_replica_that_no_host_takes`, which also failed first.

**Tests.** `turns::a_drain_does_not_wait_for_a_job_that_was_down_before_it`, seen to fail without the fix.

**Cost and limits.** A new change in the log, `Forgo`. A host can be `drained` while a best-effort replica is queued. A broken replica elsewhere still holds up the drain of a stop-first job, and is named.
