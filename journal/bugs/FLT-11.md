# FLT-11: the leader kept a copy of a job's secrets for each task

**Found by** a model tester, at c88506b.

**How it showed.** One job of 10,000 replicas took the leader from 41 MiB to 2.8 GiB.

**Cause.** A secret was a `String`, cloned into each task's assignment.

**Fix.** Its clones share the text.

**Test.** `a_jobs_secrets_travel_and_are_held_once_however_many_of_its_tasks_a_host_has`. The finder's script shows the bug before, and not after. It fails without the fix.

**Cost and limits.** None. Its encoding is the same.
