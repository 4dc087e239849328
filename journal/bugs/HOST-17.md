# HOST-17: a log could not be read after 10 minutes, though it was kept for an hour

**Found by** a model tester at c88506b.

**How it showed.** Eleven minutes after a scheduled job's task failed, `logs` said "ended too long ago", and `--task` got 404. The file was on the host.

**Cause.** Only the ledger's list of finished tasks says which host has a log, and it was kept for 10 minutes.

**Fix.** The list is kept for the hour, and an ended job's record keeps its links into it. An hour at 10,000 tasks a second would be 36 million
entries, so beyond a million they still go after 10 minutes. For such a cluster each job's last 32 failed or stopped tasks are kept apart.
Entries of disk format 2 replay by the old rule.

Asking every host was ruled out: a host does not know which job an ended task's log belongs to.

**Tests.** `kept::a_tasks_host_is_known_for_the_hour_of_its_log_whether_its_job_goes_on_or_has_ended`, which fails with the old retention, and
`a_million_tasks_of_others_do_not_hide_where_a_task_failed`. The tester's script passes.

**Cost.** Up to 48 MB of a server's memory and the same entries in its snapshots, in clusters that finish under 1,700 tasks a second. `status --all` lists an hour's tasks.
A map update for each task that fails or is stopped. None of it was timed.

**Left.** Above 280 tasks a second, the other logs of a job that goes on are out of reach before the hour is over.
A fix was not tried. It needs the ledger to keep more, or hosts to keep and answer for each log's job, so it changes the cluster version or the protocol.
