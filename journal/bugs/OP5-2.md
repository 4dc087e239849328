# OP5-2: a host that returned from silence was `drained` while it stopped a task that had been given up

**Found by** a model tester. [OPT-5](OPT-5.md) had named it.

**How it showed.** `host drain --wait` returned while a batch task was still saving.

**Cause.** The agent raised its flag for tasks that the servers do not know only in a new epoch.

**Fix.** The flag always says whether there is such a task.

**Test.** `restores::nor_while_it_stops_one_that_was_given_up_in_its_silence`, seen to fail without the fix.

**Left.** The host counts as back when it is heard, and tells of the task only once it has its assignment. A wait that looks in between can still return.
