# UNL-1: a gap at a peak had more than twice the mean traffic

**Found by** a model that reviewed the bounds.

**How it showed.** The most misses took every gap to have twice the period's mean. A fault at a day's peak, or one that a surge caused, has more.

**Cause.** The bounds knew only the period's sums.

**Fix.** Each gap counts at 1.5 times the busiest second near it, if that is more, and `report` says what it assumed. Nothing can bound traffic that both begins and ends within a gap. See [the essay](../silent-sources.md).

**Test.** `the_clients_misses_lie_between_every_reports_bounds`, in `crates/core/feed/tests/feed/bounds.rs`. A third of its faults come at eight times the usual traffic.
