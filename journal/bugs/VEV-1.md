# VEV-1: hedges rolled back a version that kept its promise

**Found by** a model tester, at 89f7ecfd. No release had it.

**How it showed.** A job had `idempotent` and a target of 1000 ms. Its old version took 20 ms and its new one 700 ms. The rollout failed after 60 s.

**Cause.** The fix of [UCL-2](UCL-2.md) counts an attempt that a hedge cut short as unanswered. Cut short at half of the target, a slow replica looks the same as one that hangs.

**Fix.** Servers tell routers which new replicas are not yet proven (`Callee::on_trial`). An attempt at one runs on after its caller has the hedge's answer. Its answer counts, and it has failed if none comes in twice the loosest target.

**Tests.** `reports::the_answer_of_a_replica_on_trial_is_reported_though_a_hedge_has_won` in the router, `an_attempt_at_a_replica_on_trial_has_failed_if_it_was_awaited_in_vain` in `crates/core/routing`,
and `callers::routers_are_told_which_replicas_of_a_new_version_have_yet_to_prove_themselves` in the planner.

**Cost and limits.** One new field, which servers and relays of 0.4.0 leave out, and two small allocations for each request. A hung attempt at such a replica is a miss at its host, though its caller had an answer.
A canary that is proven and awaits promotion is still judged as in [TCL-2](TCL-2.md).

**Wrong guesses.** To blame only a replica with no answer at all is not enough: with 30 clients, all 60 attempts lost to hedges.

All of the router's fixes since 0.4.0 were timed together, alternating with that release on 32 cores (`tailbound-proxies cost --services go --rounds 1 --seconds 8`).

| | 0.4.0 | With the fixes |
|---|---|---|
| Requests for a second of CPU | 24,661; 23,335; 26,694 | 26,954; 26,790; 26,471 |
| Added p99, µs | 178; 334; 227 | 245; 256; 238 |
| A crashed worker's restart, ms | 28; 17; 12 | 54; 68; 69 |

The slower restart has not been traced.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
