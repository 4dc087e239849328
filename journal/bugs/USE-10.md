# USE-10: a hung batch task that was stopped for its `live` check succeeded

**Found by** a model tester, at c88506b.

**How it showed.** The task exited with 0 on SIGTERM. It was `succeeded`, `run --wait` exited with 0, and the work was never done.

**Cause.** The stop had a cause but no verdict, so the exit code decided.

**Fix.** A batch task's failure is remembered before the signal, as for a `timeout`.

**Tests.** `a_batch_task_that_is_stopped_for_its_check_fails_even_if_it_exits_cleanly`, which failed without the fix. The tester's case passes.

**Cost.** Such a task now uses a retry.
