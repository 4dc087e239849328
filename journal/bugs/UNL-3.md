# UNL-3: an unchanged migration ran again after 7 days

**Found by** a model that read the code and the manual, in 0.6.0.

**How it showed.** A deploy eight days after the last ran it a second time.

**Cause.** Only the job's record said that it had succeeded, and that expired.

**Fix.** A job that succeeded keeps a brief record until it is stopped. At the limit on records, those that a service or a schedule follows never make way. See [the essay](../versions-and-runs.md).

**Test.** `values::a_file_that_succeeded_is_not_run_again_until_its_job_is_stopped` and the ledger's `kept::a_flood_of_jobs_leaves_a_migrations_record`.

**Cost.** Records can now stay at their limit of 250,000 and 512 MiB. A job that nothing follows still runs again once that many have ended since it was last applied. Some bound is needed, since a cluster can end 1,500 jobs a second.
