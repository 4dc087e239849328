# END-3: a new agent's first second lacked a replica's requests, at a coverage of 1

**Found by** a model tester.

**How it showed.** An agent was killed. Its replica served on, and exited in the second in which the next agent started. That second had 38 answers, a count of 0 and a coverage of 1, or was left out.

**Cause.** The new agent spoke for the whole second, but only of the processes that it ran. If it started the replica again at once, the new process vouched for the second. If not, the job seemed to have had no task there.

**Fix.** An agent that finds another's tasks vouches for nothing in its first second. A server expects, in a new agent's first second, the tasks that the old one last listed.

**Tests.** `a_task_that_ended_while_its_agent_was_down_is_missed_in_the_next_agents_first_second` in the feed, which fails without the fix, and
`a_new_process_does_not_cover_the_first_second_of_an_agent_that_follows_another` in `coverage`, which runs with and without it.

**Cost.** After a reboot, one more second of each job that the host ran has less than full coverage.

**The remainder.** A server that heard a new agent's later seconds before its first expected the old tasks in the wrong second. It now does so when the first delta comes:
`owing::an_old_agents_task_is_missed_in_the_next_ones_first_second_whenever_that_arrives`.

**Guessed wrongly.** The server's half alone was thought enough. The tester's script still failed, through the replica's new process.
