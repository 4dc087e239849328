# RDE-6: a batch task that was saving its work stayed frozen after its agent's restart

**Found by** a model tester, who ran the case of [HOST-18](HOST-18.md) again.

**How it showed.** The task's wrapping shell had died of SIGTERM, and its program was saving. After the restart it did not run again, and was killed at its `stop_timeout`.

**Cause.** The keeper leaves a frozen job for the guard to thaw. A new agent told the guard only of tasks whose main process lived.

**Fix.** It tells it of any task that still has a process.

**Test.** `failures::a_batch_task_that_saves_after_its_shell_has_gone_is_thawed_by_the_next_agent`, which fails on the earlier program. The tester's cases pass.

**Cost.** None.
