# XU-9: A dependency's stall adds replicas

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The client sends a steady 40 requests a second, 50 are promised, and a dependency stalls for 5 s.

**Expected.** The rate is that of arrivals, which the gateway saw.

**What happened.** A replica was added, since "120 requests a second arrive". With `--volumes` it got a new volume, and such a job never shrinks. It showed in 3 of 3 runs, and in 1 of 2 with a dependency that was only 400 ms slow.

**Cause,** from reading the code. Requests count in the second in which they end, and `core/planner/src/capacity/scaling.rs:94` reads that as arrivals.

**Open.** [Its test](../../tests/known-bugs/moves/xu-9-stalled-dependency-adds-replicas.py) is expected to fail.
