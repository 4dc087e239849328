# PRO-6: best-effort tasks kept the ports that committed work needed

**Found by** a model tester, at c88506b.

**How it showed.** With a narrow `--ports`, a good deploy found no port and was rolled back. With the default, a batch task's `PORT` could be a new promise's fixed port, which then never started.

**Cause.** Ports went to whoever came first, and nothing was evicted for one. The planner knew only fixed ports.

**Fix.** Before a committed launch the host evicts the holders of its fixed ports, and the newest best-effort tasks if the range is short, with the bound of [PRO-5](PRO-5.md).
The planner no longer lets a best-effort task's fixed port bar committed work, but prefers another host. It now also knows the ports that hosts have chosen.

**Tests.** The lifecycle's `room::committed_work_takes_a_port_from_best_effort_work` and the planner's `hot_hosts::a_port_that_was_given_to_committed_work_is_taken_and_one_of_best_effort_work_is_not`,
which both failed without the fix, and `hindrances::a_reserved_task_takes_its_fixed_port_from_a_batch_task_which_loses_no_retry` on real processes. A test that had a plan given up for a batch task's port now has it stand.
The tester's case passes.

**Cost.** A best-effort service can lose its fixed port, and then waits for another host. A port that another agent's task holds, on the same machine, is still waited for.
