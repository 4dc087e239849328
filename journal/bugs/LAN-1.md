# LAN-1: a deploy lost the rest of a scheduled pipeline's run

**Found by** a model that read the code, and then tried it on a cluster.

**How it showed.** `extract` and `load` had one `schedule`, and `load` came `after` `extract`. A new version of either was applied while `extract` ran.
`extract` finished, but `load` did not run until its next scheduled time. If `load` had changed, `tailbound wait load` exited with 0.

**Cause.** A new version starts a scheduled run again, but only a run with tasks counted as under way, and one that waits has none.
A run that did start again got a new id, so the runs that waited for the old id were skipped.

**Fix.** A waiting run starts again too. Scheduled jobs that waited for the stopped run wait for the one that replaces it. Other jobs' runs are still skipped, since a client asked for those and is told.

**Test.** `a_scheduled_pipeline_finishes_its_run_whichever_jobs_get_new_versions_meanwhile` in `crates/core/planner`.
