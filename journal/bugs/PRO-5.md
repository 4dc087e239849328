# PRO-5: a service stayed down for a batch task's `stop_timeout`

**Found by** a model tester, at c88506b.

**How it showed.** A batch task had an hour to stop, and a new job waited for its memory. A restarted service that fitted beside it waited too, and nothing said why.

**Cause.** One flag for the whole host held back every first launch, and counted tasks that had not started. The wait had no bound but the batch job's own.

**Fix.** Each committed task starts if it fits beside what has been launched. One that does not says so after 2 s. The tasks that it waits for are killed 30 s after
their SIGTERM, largest first and only as many as it takes. A rollout allows a replica 60 s, so a longer wait could fail a good version.

**Tests.** The lifecycle's `room::only_the_task_that_lacks_memory_waits_and_it_says_so_and_not_for_long`, which failed without the fix.
The tester's case passes.

**Cost.** A batch task that needs over 30 s to save its work loses it when committed work needs its memory. The reason for a wait is logged as a `task_failed` event, since
the phase `declined` would have the replica moved, to displace batch work on the next host too.
