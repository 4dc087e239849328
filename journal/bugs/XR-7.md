# XR-7: a gateway dropped the last second of a route

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** Over five removals of `expose`, the gateway counted 487 of 648 answers, at a coverage of 1.

**Cause.** The router's table dropped a service with its open window. Calls that were still open went with it. A host's router had the same fault, which its 30 s sweep mostly hid.

**Fix.** The table goes on reporting a removed service until 2 s after its last call has ended.

**Test.** `a_gateway_counts_the_last_requests_of_a_route_that_goes`, in `crates/tailbound/tests/hosts/callers.rs`.
