# XR-1: idle routers hid a dead gateway

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** 283 of 3,000 requests missed, and the report said `kept`, with at most 132.

**Cause.** It is [XL-10](XL-10.md).

**Fix.** A silent source counts as the busiest one did near the gap. See [the essay](../silent-sources.md).

**Test.** `the_clients_misses_lie_between_every_reports_bounds`, in `crates/core/feed/tests/feed/bounds.rs`.
