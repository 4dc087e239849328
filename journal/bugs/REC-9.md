# REC-9: a pause of the agent failed a check that the task had answered

**Found by** a model tester, at c88506b.

**How it showed.** The agent was paused for 2 s during a `live` check that took 150 ms, and restarted a healthy guaranteed task.

**Cause.** The check's time limit ran through the pause. The same mistake let a pause at the agent's start cost a healthy keeper its life.

**Fix.** Both limits count only the time in which the agent was awake. A check that the host lacks the files, memory or ports to make counts neither
way.

**Tests.** `stalls::a_check_whose_answer_waited_for_a_paused_agent_does_not_fail`, which failed against c88506b, and
`a_check_that_the_host_could_not_make_counts_neither_way`. The tester's case passes.

**Cost.** A check that is slow wakes the agent ten times a second. An agent that stalls finds a dead service later.
