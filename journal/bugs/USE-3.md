# USE-3. An edit of a scheduled job lost its run

**Found by** a model tester.

**How it showed.** A daily job was edited during a run, with another owed. The run was stopped, none followed for a day, and `wait` exited with 0.

**Cause.** Every new version stopped the tasks and set the time of the last scheduled run to the present. A job with a schedule queued nothing.

**Fix.** That time is kept unless the schedule changes. The ledger notes a run that was cut short, and starts it again in the entry in which its
last task ends, so runs do not overlap and `wait` never sees the job idle. `stop`, or a `run`, takes the note back.

**Test.** `a_new_version_starts_the_run_that_it_cut_short_again_and_keeps_the_one_that_is_owed` in
`planner/tests/decisions/deploys.rs`, which fails under the old rule. The test after it guards against a run too many.

**Cost.** A set in disk format 3. Entries of format 2 are replayed by the old rule.
