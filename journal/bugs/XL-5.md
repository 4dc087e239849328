# XL-5: an idle proxy cancels half of a burst of gRPC calls

**Found by** a model tester, at 5d7a47e3.

**Trigger.** 2,000 calls at once, of 100 kB each, to a healthy service. 1,200 calls, or 40 kB, also show it.

**Expected.** All pass, as they do straight to the replica and under 0.5.0.

**What happened.** 833 to 1,025 were reset with `CANCEL`, by a router and by a gateway alike. The client cannot tell whether the replica has them. 2 of 2 runs of the script and 2 before it, and 2 controls passed.

**Cause,** from reading the code. `node/router/src/gate.rs:25` and `128`. A stream with over 32 KiB waiting (`inflow.rs:36`) needs one of 1,024 seats, and is cut if it gets none.

**Open.** [Its test](../../tests/known-bugs/moves/xl-5-grpc-burst-is-cancelled.py) is expected to fail.
