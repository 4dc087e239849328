# VHO-1: a few errors let a parked job through the throttle

**Found by** a model tester, in the fix of [FLR-6](FLR-6.md). It was never released.

**How it showed.** With one 503 in 200 requests, a job that makes up for any wait kept 98% of its rate.

**Cause.** Any failed request counted as a sign that the service was stuck.

**Fix.** The service must have answered nothing without an error for 5 s.

**Test.** The slow service in `a_parked_job_runs_again_for_a_service_that_is_stuck_but_not_for_one_that_is_slow` now fails some requests.

**Cost.** If only some of a service's requests need the job's lock, they fail until the job is stopped.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
