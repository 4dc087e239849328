# TSK-1: a batch task that had exited with 0 was failed by its `live` check

**Found by** a model tester, on the fixes that followed c88506b. The fix for [USE-10](USE-10.md) caused it.

**How it showed.** With the keeper held up for 4 s as the task ended, it was `failed`, with "connection refused".

**Cause.** Failed checks set the verdict with no look at the process, whose exit had not been told yet.

**Fix.** They set it only if the process is still there, as a `timeout` does.

**Test.** `a_batch_task_that_had_exited_is_not_failed_by_its_check`, in the lifecycle, which failed without the fix.

**Cost.** None.
