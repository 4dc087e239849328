# REC-6: a batch task that ended in time was failed as timed out

**Found by** a model tester, at c88506b.

**How it showed.** Tasks of 2 s with a `timeout` of 5 s were `failed` after their agent or keeper had been paused for 6 s.

**Cause.** The agent compared the present with the task's start before it had read the exit.

**Fix.** A task is timed out only if its main process is seen alive after the limit, by the agent or [by the keeper](HOST-10.md).

**Tests.** `stalls::a_timeout_fails_the_task_that_outlived_it_while_the_agent_was_paused_and_no_other`. Against c88506b it failed at an earlier step,
but with only this rule taken out it fails where it should. The tester's two cases showed the bug there, and pass.

**Cost.** None.
