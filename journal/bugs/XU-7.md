# XU-7: A stall's backlog is blamed on a surge

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The client sends a steady 40 requests a second, 50 are promised, and a dependency stalls for 5 s.

**Expected.** The rate is that of arrivals, which the gateway saw.

**What happened.** `why` said "likely cause (a surge): 99 requests a second arrived". It also advised excluding long polls. It showed in 2 of 2 runs.

**Cause,** from reading the code. Requests count in the second in which they end, and `node/server/src/routes/causes.rs:11` reads that as arrivals.

**Open.** [Its test](../../tests/known-bugs/moves/xu-7-stall-is-called-a-surge.py) is expected to fail.
