# OP5-2: a host that returned from silence was `drained` while it stopped a task that had been given up

**Found by** a model tester. [OPT-5](OPT-5.md) had named it.

**How it showed.** `host drain --wait` returned while a batch task was still saving.

**Cause.** The agent raised its flag for tasks that the servers do not know only in a new epoch.

**Fix.** The flag always says whether there is such a task.

**Test.** `restores::nor_while_it_stops_one_that_was_given_up_in_its_silence`, seen to fail without the fix.

**Later.** A wait could still return between the host's being heard and its telling of the task. A host is now drained only once it has answered a roll call. See [readiness](../readiness.md). `readiness::a_host_whose_task_was_given_up_is_drained_only_once_it_has_counted_no_stray` covers it.
