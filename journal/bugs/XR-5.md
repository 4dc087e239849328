# XR-5: a gateway's counts died with its relay

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** A relay hung for 1.2 s and was killed. Up to a second of the gateway's counts was gone for good, and three seconds kept a coverage of 0.

**Cause.** A delta is resent only when a receipt lacks it. Receipts follow the way that a node's own messages took, and a gateway sent one only every 30 to 90 s, for its lease. It also kept nothing on its disk, and exited without sending its last second.

**Fix.** A gateway asks for the time every 1.2 s, and at once through a new relay. Relays and servers of 0.6.0 learn the way from that message too. The agent's spool has moved to `hierarchy`, and gateways use it. A gateway that stops sends and saves its last counts.

**Test.** `a_gateway_resends_what_died_with_its_relay`, in `crates/core/feed/tests/feed/bounds.rs`, and `a_gateway_that_stops_keeps_its_counts_for_its_next_start`, in `crates/tailbound/tests/hosts/callers.rs`.

**Cost.** A gateway sets 2 MiB of its disk aside, and takes 50 ms longer to stop.
