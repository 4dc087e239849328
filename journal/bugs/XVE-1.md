# XVE-1: reverting a change did not resume a scheduled pipeline

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** A change was applied, and failed in a plain `run`. An `apply` of the earlier files then ran nothing.

**Cause.** Any extra run passed for a backfill if the file went back to an earlier version. See [VCA-4](VCA-4.md).

**Fix.** A run records whether it was asked for with `--set`, and only such a run can be a backfill.

**The remainder.** If the trial used `--set`, a revert still resumed nothing, since such a run could not be told from a backfill. From cluster version 4 on, a run has values of its own only if they differ from the applied file's, and makes no version. See [the essay](../versions-and-runs.md).

**Test.** `pipelines::reverting_a_change_that_failed_in_a_run_by_hand_resumes_the_pipeline`.
