# XU-8: `forecast` names a host to spare that the services need

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Three reserved services declare 0.1 cores and use 0.7, on three hosts of one core.

**Expected.** No host is spare. `--traffic 1.01x` says so, and sizes them at 2.41 cores.

**What happened.** "1 host to spare", with 0.3 cores. The drain then succeeded, and so left 1.4 cores of work for one core. The table does say "only declared", though the use was measured. 2 of 2 runs showed it. The control passed once, and once could not judge on busy CPUs.

**Cause,** from reading the code. At a factor of 1 or less, a job with no promise counts at its declared size (`core/planner/src/forecast/demand.rs:253`), and all hosts count as calm.

**Open.** [Its test](../../tests/known-bugs/moves/xu-8-busy-host-is-called-spare.py) is expected to fail.
