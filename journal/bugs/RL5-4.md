# RL5-4: a host without its volume disk does not say when its forgotten tasks have ended

**Found by** a model tester. The fix of [OP5-2](OP5-2.md) made it reachable without a restore.

**How it showed.** A host rebooted without its volume disk while it stopped a task that had been given up, and stayed `draining` with nothing running. If the disk goes earlier, it is `drained` while the task runs.

**Cause.** The flag travels in the report of its folders, which is not made without the disk.

**Fix.** The count of such tasks travels in every host's ordinary report. See [readiness](../readiness.md).

**Test.** `a_roll_call_has_every_task_and_the_strays_reported_again` in the lifecycle, and `readiness::a_host_whose_task_was_given_up_is_drained_only_once_it_has_counted_no_stray`. The tester's script passed before it was removed.
