# TCO-4: a full team queue dropped a scheduled pipeline run

**Found by** a model tester.

**How it showed.** The team's queue was at `--max-queued` when `extract` succeeded, and the run of `load` that waited for it was `skipped`.

**Cause.** `review_waits` took a lack of room for a dead end, since nothing would have looked at the run again.

**Fix.** The run goes on waiting, whether it was scheduled or asked for, and whether the team's queue or the cluster's is full. The ledger lists it
in `held_runs`, and after each command starts those that fit.

**Test.** `pipelines::a_run_whose_turn_comes_while_its_teams_queue_is_full_waits_for_room` in the planner's decisions.

**Cost.** Each command checks one run of every team that has held runs. Smaller runs and new jobs may pass a held run. One that is larger than the
whole limit waits until that is raised.
