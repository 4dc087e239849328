# HOST-20: a task could keep its agent from starting

**Found by** a model tester, at c88506b.

**How it showed.** A task took the port for spans while the agent restarted. Each start then failed, and the task could not be stopped.

**Cause.** The old port was a condition of starting, and the keeper held only a name for it.

**Fix.** The keeper keeps the port bound, in a way that only the agent's user can share. An agent that finds it taken all the same uses another, and
says so.

**Tests.** `hindrances::the_port_for_spans_is_kept_for_the_next_agent_which_starts_even_without_it`, which failed against c88506b. The tester's case
passes.

**Cost.** None.

**Left.** With the agent and the keeper both dead, a task can still take the port. It is then sent its neighbours' spans and tokens until they
restart.
