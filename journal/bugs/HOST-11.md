# HOST-11: `apply` reran a batch job that had been stopped

**Found by** a model tester, at c88506b.

**How it showed.** The job succeeded and was stopped, and the same file ran every task again.

**Cause.** The planner hid a stopped job from the comparison of files.

**Fix.** It does not for a batch job with no schedule, as the manual says.

**Test.** `records::a_batch_job_that_was_stopped_is_run_again_by_run_and_not_by_apply`. It fails without the fix. The finder's script now passes.

**Cost and limits.** A batch job that was stopped halfway needs `run` too.

**A test was wrong.** One case of `a_run_a_change_or_a_stop_and_a_run_start_it_again` asked for the rerun, against the manual. It now uses `run`.
