# XC-2: a job after a service ran though that service's rollout failed

**Found by** a model tester, in 0.6.0.

**How it showed.** A cleanup ran at once beside an open canary, and 2 s into the life of a replica with no `ready` check.

**Cause.** Any canary counted as a success, and so did `Rollout::Complete`, which comes early without a check.

**Fix.** A follower is tied to one version. That succeeds once it is promoted and rolled out, and without a check, once the leader has logged that its replicas lasted. See [the essay](../versions-and-runs.md).

**Test.** `migrations::what_follows_a_canary_waits_for_its_promotion` and `what_follows_a_service_with_no_check_waits_until_its_replicas_have_lasted`.

**Cost.** A scheduled job that follows a service now waits through its canary too. The first follower of a service with no check waits up to 10 s longer.
