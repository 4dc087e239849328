# TSK-8: a stopping batch task kept its cap, and was killed unsaved

**Found by** a model tester. c88506b has it too.

**How it showed.** A task that was held to 0.01 cores was stopped. It needed 2 s of CPU to save, and got 0.25 s in its 45.

**Cause.** `Job::limits` lifted the freeze and raised the disk cap for a stopping task, but left its CPU quota, its cores and its network cap.
The same mistake was in the floor, which held it to 44% of what it used *before*: next to nothing, for a task that was waiting and then has to save.

**Fix.** A job with a stopping task has no caps but the disk's, and the floor takes only its running time. What it overdraws is paid by the job's other tasks afterwards.

**Test.** `a_stopping_task_loses_its_caps_and_keeps_nearly_half_of_its_time_under_the_floor` and `a_task_that_was_nearly_idle_gets_as_much_time_to_save_its_work`.
Without the fix they kept 0.003 and 0.007 of their speed.

**Cost.** Caps are per job, so its other tasks on that host are freed too. A harmful job can break windows, at 44% of its speed, until the task has gone.
