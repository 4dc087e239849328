# K14: a version that died seconds after each start was rolled out

**Found by** a model, in a trial as a new user.

**How it showed.** It had no `ready` check. `--wait` exited with 0, and nothing was undone.

**Cause.** Two seconds of readiness proved a replica, however its last life had ended, and a finished rollout could not fail.

**Fix.** A new replica that has died must outlast that life by half. A version also fails in the minute after its rollout, if most of its replicas have been restarted twice and cannot stay up (DEP-4).

**Tests.** `bad_versions::a_version_that_dies_seconds_after_each_start_is_undone_even_once_rolled_out`, seen to fail without the fix.

**Cost and limits.** If the rollout ends before the first death, as it can with one replica, `--wait` still exits with 0, and the rollback follows. A first version is not failed afterwards. An existing test that broke a version 10 s after its deploy now waits 70 s, and `a_job_whose_every_version_breaks_just_after_a_deploy_ends_as_failed` covers the 10 s.
