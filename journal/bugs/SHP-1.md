# SHP-1: a stopped run was reported as a success

**Found by** a model tester, on a running cluster.

**How it showed.** Two runs overlapped, one succeeded, and `stop` ended the other. `wait JOB`, and `apply --wait` of the stopped run's file, said "1 of 1 succeeded" and exited with 0.

**Cause.** A stopped job counted as finished if its successes equalled the tasks of one run. Its counters cover all the runs that overlap.

**Fix.** Each run says whether it overlapped an earlier one, and all of those must have succeeded. The API's `wanted` was left as released, so `status` can still say "2 of 1".

**Test.** `a_stopped_run_is_no_success_though_one_beside_it_succeeded`.
