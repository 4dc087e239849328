# LCL-4: a finished batch job could roll back to a version whose secret was deleted

**Found by** a model tester.

**How it showed.** The rollback used a later secret of that name.

**Cause.** The ledger's `change_access` left ended jobs and their records out, so they kept the version. A finished job's present version had the same fault: its secret can be deleted, and the next `apply` kept it as good.

**Fix.** From cluster version 3, a deletion forgets those versions in ended jobs and in records too. A new version does not keep a version whose secret is missing.

**Test.** `rollbacks::a_finished_job_forgets_the_versions_whose_secret_is_deleted` in the planner, seen to fail without the fix.

**Cost.** Every server now searches the team's records for the name at a deletion, as the leader already did. That was not timed.
