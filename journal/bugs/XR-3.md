# XR-3: a job that was exposed beside a dead gateway read `holding` and `kept`

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** 480 of 960 requests failed at the dead gateway, and the new job was `holding` in 18 of 18 reads.

**Cause.** A gateway was a job's proxy only once it had reported that job.

**Fix.** The ledger has each gateway's life, and every gateway in service is expected for every job with a route. See [the essay](../silent-sources.md).

**Test.** `a_gateway_that_died_unnoticed_is_missed_by_a_new_server_and_by_a_new_job`, in `crates/core/planner/tests/decisions/callers.rs`.

**Cost.** A gateway that is gone for good must be revoked, unless it was stopped after its clients had left it.
