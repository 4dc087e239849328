# XR-2: When a caller's traffic ends, its calls for each request are overstated, and stay so

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A service makes exactly one call for each request, and that has been learned. Then its traffic stops. It depends on where the stop falls in an 8 s cycle, so the script has eight services.

**Expected.** The figure stays 1.

**What happened.** "1.53 calls for each request, so 153 a second; it promises only 110", and `over_promise`, still so 25 s later. One or two services of eight, in 3 of 3 runs, and 2 of 2 controls passed. In the checker's runs, callers went to `probation` for it. Under faults, a true 1 read from 0.73 to 1.39.

**Cause,** from reading the code. `core/planner/src/callers/mod.rs:206` divides the calls by the span of the reports that had any, and so keeps the old rate. The requests' rate falls meanwhile, and `chain/fanout.rs:116` calls any rate under 4.7 a second steady.

**Open.** [Its test](../../tests/known-bugs/moves/xr-2-calls-miscounted-when-traffic-ends.py) is expected to fail.
