# TSK-7: a new version started a scheduled run that a stop had ended

**Found by** a model tester, in a retest of the fix that starts a run again when a new version cuts it short.

**How it showed.** A run was stopped. While its task was still ending, the file was applied twice, and a run that nobody had asked for started.

**Cause.** Any live task counted as a run that the new version cut short, even one that was already ending for good.

**Fix.** It takes a queued task, a task that is to go on, or a run that is already owed. An evicted task counts, since it would be queued again.

**Tests.** `deploys::a_new_version_does_not_start_a_run_again_that_a_stop_has_ended`, seen to fail without the fix.

**Cost.** None.
