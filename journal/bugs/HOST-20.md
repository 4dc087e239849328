# HOST-20: a task could keep its agent from starting

**Found by** a model tester, at c88506b.

**How it showed.** A task took the port for spans while the agent restarted. Each start then failed, and the task could not be stopped.

**Cause.** The old port was a condition of starting, and the keeper held only a name for it.

**Fix.** The keeper keeps the port bound, in a way that only the agent's user can share. An agent that finds it taken all the same uses another, and
says so.

**Tests.** `hindrances::the_port_for_spans_is_kept_for_the_next_agent_which_starts_even_without_it`, which failed against c88506b. The tester's case
passes.

**Cost.** None.

## With the keeper dead too

A task could still take the port, and was then sent its neighbours' spans and tokens. An agent that may bind below 1024 now takes its port there, so the
kernel refuses every task. The test is `hindrances::no_task_of_a_root_agent_can_take_the_port_for_spans_once_agent_and_keeper_are_dead`.

**Left.** An upgraded agent keeps its old port until it starts with no task to adopt. Without root, tasks are the agent's own user and can read each other's tokens anyway.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
