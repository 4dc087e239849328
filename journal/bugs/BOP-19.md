# BOP-19: a copy was not checked if the old host was off

**Found by** a model tester, on 273a428.

**How it showed.** The old host was shut down before `volume move`. The replica started on a copy from before its stop.

**Cause.** The ledger gave up the comparison when the source's host was silent.

**Fix.** [Verified copies](../verified-copies.md) had already fixed it. The order is refused until the host is back, unless it has `--unverified`.

**Tests.** `the_silence_of_a_sources_host_verifies_nothing` in the planner's `volume_orders.rs`, and `a_copy_whose_source_has_died_needs_a_waiver_and_unused_then_leaves_that_source` in `hosts/volume_orders.rs`.
