# CI-13: two tests depended on how the router reuses connections

**Found by** a model, which ran the tests with random stalls around system calls. Both tests were wrong, and the product was right.

| Test | Cause | Fix | Failures with stalls |
|---|---|---|---|
| `a_service_that_its_callers_cannot_reach_is_not_called_good` | It keeps new connections from opening, and expects refusals. If the last connection had been idle for under a second, its 20 requests took turns on that one, and got 200 | It waits until a POST may no longer take that connection, and asserts that all 20 are refused | 10 of 72 before, and none of 48 after |
| `an_answer_reaches_its_caller_though_the_replica_closes_during_the_upload` | Its replica closed without saying so. If the whole upload had fitted into the buffers, the router sent the next on that connection, and rightly answered 502 at the reset | The replica sends `Connection: close` | 51 of 60 before, and none of 60 after |

**A wrong guess.** We first blamed requests that did not overlap, and slowed the service. That edit named a port that the job lacks, which failed a full run.
Once corrected, it still failed 11 of 48 runs with stalls.

**Cost.** None. No assertion was removed.
