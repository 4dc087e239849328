# XL-10: quiet routers hid a dead gateway

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** Six routers called once in 2 s, and the gateway that carried the rest was dead for 14 s. 703 of 3,656 requests missed, and the report said `kept`, with at most 215.

**Cause.** Every task and proxy was taken to carry an equal share of the mean traffic.

**Fix.** A silent source counts as the busiest one did near the gap. See [the essay](../silent-sources.md).

**Test.** `the_clients_misses_lie_between_every_reports_bounds`, in `crates/core/feed/tests/feed/bounds.rs`.

**Cost.** A quiet router's silence now counts for as much as the busiest proxy's.
