# SHP-11: `status` and `wait` mixed up a job's runs

**Found by** a model tester, on a running cluster.

**How it showed.** Runs of three tasks and of one overlapped, and `status` said "4 of 1 succeeded". After a `stop`, `wait` exited with 4, though both had succeeded.
After runs that exited with 7, 0 and 9, `wait` gave 7 as the cause.

**Cause.** The counts cover all runs that overlap, and were compared with the size of the latest. `wait` took its cause from the first failed task that was still listed, of any run.

**Fix.** The API gives `total_tasks` for the runs that the counts cover. `wanted` keeps its meaning, since released clients read it. The cause comes from those runs' own records.

**Tests.** `counts_and_causes_are_those_of_the_latest_run_and_of_those_that_overlap_it`, and the end of `a_stopped_run_is_no_success_though_one_beside_it_succeeded`.
