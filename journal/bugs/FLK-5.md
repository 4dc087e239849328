# FLK-5: the dashboard's test was refused a job for a stale measurement

**Found by** a model, which ran the tests again and again on busy CPUs.

**How it showed.** `dashboard::it_serves_a_fleet_and_keeps_text_as_text` failed once as it made its fleet: "hollow-185: measured 3.2 s ago, and the limit is 3 s".

**Cause.** The test. It submits 199 jobs, each tied to one host, and took the first refusal as final. The refusal was right, and said to try again.

**Fix.** It waits for each of those jobs to be admitted. What it checks of the dashboard is unchanged.

**Seen in the same runs, and left.** These failed only while the machine stalled for 12 s, or with some 40 clusters more on 8 CPUs:
- `deploys::no_request_fails_during_a_rolling_deploy`, with one endpoint of two. Not traced.
- `capacity::a_version_is_tested_…`, whose request timed out, and `volume_orders::after_a_restore_a_job_has_not_stopped_…`, which was refused for a blocked agent.
- `tasks::each_batch_task_runs_once_and_leaves_no_process`, which found a child's pid alive. The test had lasted long enough for pids to be given out again, but that is a guess. It passed 36 runs of 36 afterwards.
