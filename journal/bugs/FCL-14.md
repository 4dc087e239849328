# FCL-14: a pipeline's last stage ran before its first

**Found by** a model tester.

**How it showed.** `apply` ran a pipeline's last stage without waiting for its first, if the stage between them was unchanged. A service's new version had the same fault, beyond an unchanged service or migration.

**Cause.** The ledger's `runs_to_follow` looked only at direct predecessors.

**Fix.** From cluster version 3, it looks through a predecessor that has ceased to wait, and adds the latest runs of the jobs before that. It does not look through a job with a schedule, or through a run that the client named.
It leaves out stopped and forgotten jobs, for which a run would be skipped or wait for ever. Runs of a job with a schedule are tied by their times, as before.

Running the unchanged stage again was rejected, since an unchanged migration must not run twice.

**Tests.** In the planner's `pipelines`, both seen to fail without the fix: `a_stage_waits_for_a_changed_one_beyond_those_that_do_not_run_again` and `a_service_waits_for_a_migration_beyond_a_service_that_is_unchanged`.
The good case is `a_stage_does_not_wait_for_an_earlier_one_that_is_stopped_or_beyond_a_run_that_it_names`.

**Cost.** While the first stage's latest run has failed, a run of the last stage alone is skipped too, as the second stage's always was.
