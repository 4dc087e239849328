# XH-3: an agent's restarts during a download rolled a good version back

**Found by** a model tester, in release 0.6.0.

**How it showed.** Three restarts of the agent failed a version whose program had never run.

**Cause.** The ledger excused a restart under a new agent only if the replica had run before.

**Fix.** It is also excused if the agent registered after the replica was placed.

**Tests.** `verdicts::an_agents_restarts_before_a_replicas_first_start_fail_no_version`.

**Cost.** The event still says that the task "ended unseen". The last such restart is reported by the same agent as the start that follows, so it counts, and the version has one restart left in place of two.
