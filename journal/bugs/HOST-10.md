# HOST-10: a task that outlived its `timeout` with its agent away succeeded

**Found by** a model tester, at c88506b.

**How it showed.** A task of 8 s with a `timeout` of 2 s was `succeeded`, when its agent was stopped for that time.

**Cause.** Only the agent looked at the limit, and only while the task ran.

**Fix.** The keeper reads the limit from the task's record, looks at the process when it is reached, and leaves a file if that lives. The agent then
fails the task whatever it exits with. The time of the exit would not do, since a paused keeper sees it late.

**Tests.** `stalls::a_timeout_fails_the_task_that_outlived_it_while_the_agent_was_paused_and_no_other`, which failed against c88506b for want of the
keeper's file. The tester's case passes.

**Cost.** The keeper reads one more file at each launch.

**The remainder.** With the agent and the keeper both paused from the limit until the exit, nobody saw the overrun, and the exit code stood. The kernel keeps no time of an exit, but an epoll lists its events in the order
in which they came. The keeper now has one for each task with a `timeout`, on the process and on a timer. `stalls::a_timeout_fails_the_task_that_outlived_it_while_the_keeper_was_paused_too_and_no_other` was seen to fail on 273a428.
An alarm in the task itself was ruled out, since programs use that signal.

**Left.** The task runs on until an agent is back. If the keeper is dead, and its reaper is paused from the limit until the exit, the exit code still stands.

**Later.** [Release 0.6.0 changed the mechanism](../missing-evidence-on-hosts.md).
