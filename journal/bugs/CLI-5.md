# CLI-5. `--if-version` started a job that had been stopped since the plan

**Found by** a model tester.

**How it showed.** `plan` printed version 1, someone stopped the job, and `apply --if-version 1` started it again.

**Cause.** A stopped job matched both 0 and its last version.

**Fix.** It matches 0 alone, as `plan` already said. Its `ETag` is 0 too, so that a client can still read, and then write on that condition.

**Test.** `a_stopped_job_matches_no_version_but_0` in `server/requests.rs`, which fails with the released program.

**Cost.** A program that starts a stopped job under its old version number gets 412.
