# STR-6: `report` called an outage "kept, 100% good"

**Found by** a model tester, at 273a428.

**How it showed.** A host's link was down for 8 s in every 12. Its one-replica service lost 58% of its requests, and read kept, 100% good, 100% coverage.

**Cause.** The host measured those seconds truly: no request came. Nothing recorded that none could come.

**Options.** The leader could log each outage, which gives one answer on every server. But a silence cannot tell a cut link from a paused relay, and only the requests of
that second can, which the history has and the ledger does not. So each server marks the second in its history, and a mark counts only if the second had no requests.

**Fix.** `report` has an `UNREACHABLE` column. Requests are presumed lost at the usual rate; if they would overspend the budget, `kept` is null.

**Test.** `reports::time_without_a_reachable_replica_is_not_called_kept`.

**A dead agent.** A fault run killed an agent for 5 s of 198, while its service answered every request. The report had 3 unreachable seconds and no verdict.
The history holds the same for a dead host, so counting only measured seconds would call a real outage kept. The verdict stays null, and reads `unreachable or unmeasured`.

**Left.** A server that was down at the time may lack the marks. The loss of some of a service's replicas is not counted.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
