# XC-12: a dead replica that had all the traffic counted for a sixth

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** Direct clients used one of six replicas, whose host was down for 7 s. They had 150 misses, and the report at most 63.

**Cause.** Every task and proxy was taken to carry an equal share of the mean traffic.

**Fix.** A silent source counts as the busiest one did near the gap. See [the essay](../silent-sources.md).

**Test.** `the_clients_misses_lie_between_every_reports_bounds`, in `crates/core/feed/tests/feed/bounds.rs`. `a_silent_one_of_many_equal_replicas_counts_for_little_more_than_its_share` has the good case.
