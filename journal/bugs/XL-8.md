# XL-8: a stopping gateway vouched for the seconds in which it refused clients

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** A gateway waited 10 s for one long poll after SIGTERM. 504 of 3,450 requests missed a p90 promise, and the report said `kept`.

**Cause.** Its reports went on as usual after it had closed its sockets.

**Fix.** A gateway vouches for no second that ends after it has closed, unless its clients had already left it. It is then also no longer heard as a proxy, so the promise is `at_risk`. See [the essay](../silent-sources.md).

**Test.** `a_gateway_that_drains_lowers_the_coverage_unless_its_clients_had_left_it`, in `crates/core/feed/tests/feed/bounds.rs`, and `a_promise_is_kept_while_a_gateway_that_has_no_clients_stops_and_returns`, in `crates/tailbound/tests/hosts/callers.rs`.
