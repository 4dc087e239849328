# CLI-11: a deploy just after the servers' outage failed requests

**Found by** a model tester, at c88506b.

**How it showed.** Traefik sent to stopped replicas for about 4 s.

**Cause.** After failed polls it backs off for up to 19 s, and the drain delay assumes a poll each second.

**Fix.** The ledger notes a time of over 5 s without a leader, as the wall clock running ahead of its own. For as long again, up to 20 s, no ready replica is stopped for a successor.

**Tests.** `turns::no_endpoint_is_withdrawn_while_load_balancers_back_off_from_an_outage`, seen to fail without the fix.

**Cost and limits.** A deploy just after an outage, or after a forward step of the leader's clock, takes up to 20 s longer. An outage of only the server that Traefik polls is not seen.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
