# BOP-1: after a second `volume move`, the copy was not compared

**Found by** a model tester, on 273a428.

**How it showed.** A move named the wrong host, and a second one the right host. The replica started on a stale copy, and `--unused` deleted the source.

**Cause.** The second order took the first order's entry for its source. That folder did not exist, and an empty count meant that nothing was compared.

**Fix.** [Verified copies](../verified-copies.md) had already fixed it. The second order is refused, and names the original for `--copy`.

**Test.** `a_copy_that_no_replica_has_started_on_is_no_source_and_its_own_source_is`, in the planner's `volume_orders.rs`.
