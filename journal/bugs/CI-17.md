# CI-17: `logs` failed for a job that had lost no output

**Found by** the CI, at c8604420.

**How it showed.** `logs_has_every_task_or_fails_and_a_small_port_range_costs_no_retry` printed all 70 tasks' lines, and then said that the output of 3 tasks was missing. It did so in 2 of 24 runs on crowded CPUs.

**Cause.** The fix of [BCL-4](BCL-4.md) caused it. That takes a missing log folder for a lost log, and a task that ended before its launch had no folder. Nor had a successor that the servers withdrew before they told its host.

**Fix.** A host makes the folder when it reports a task that it knows never ran. From cluster version 2, the ledger records that a waiting task was withdrawn.

**Test.** The two `logs::*_has_no_missing_output` tests, and `a_host_knows_that_a_task_never_ran_unless_it_may_have_lost_the_record`.

**Cost.** One empty folder for each such task, for an hour.

**Left.** An agent that first hears of a task as stopped, in its first assignment, cannot know whether an earlier agent ran it. `logs` still says that its output is missing.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
