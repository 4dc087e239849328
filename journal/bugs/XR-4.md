# XR-4: a gateway that died with the servers was never missed

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** Three servers and one of two gateways were killed together. After the servers' return, the promise was `holding` while half of its requests failed.

**Cause.** A server knew a job's proxies only from the reports that it had heard since its start.

**Fix.** The ledger says which gateways and routers a job has. A server keeps only when it last heard each. See [the essay](../silent-sources.md).

**Test.** `a_gateway_that_died_unnoticed_is_missed_by_a_new_server_and_by_a_new_job`, in `crates/core/planner/tests/decisions/callers.rs`. The router's test beside it also starts a new server.
