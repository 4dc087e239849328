# RDP-4: `wait` exited with 0 for a run that failed

**Found by** a model tester, in the fix for [HOST-4](HOST-4.md). It was never released.

**How it showed.** A changed file restarted a scheduled job's run, and the command printed "0 of 0 succeeded".

**Cause.** The time until the old tasks had gone was recorded as a run.

**Fix.** A spell with no outcome is not recorded.

**Test.** `records::a_run_that_a_new_version_begins_again_leaves_no_empty_outcome`. It fails without the fix.

**Cost and limits.** None.
