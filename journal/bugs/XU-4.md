# XU-4: In a quiet hour, `forecast` misses that the database cannot take the traffic

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `forecast --traffic web=300rps`, while `web` gets 5 of its promised 60 a second. Its reserved store needs 1.5 cores for 300, on hosts of one core.

**Expected.** The store is a bottleneck, as the same command said 40 s earlier at 60 a second.

**What happened.** "No host to add, and none to spare", with the store at 0.4 cores, `estimated`. 2 of 2 runs showed it. The control passed once.

**Cause,** from reading the code. The caller's factor is a multiple of its promised rate, but is applied to the store's load of this moment (`core/planner/src/forecast/demand.rs:251`, `326`).

**Open.** [Its test](../../tests/known-bugs/moves/xu-4-quiet-hour-forecast-misses-the-database.py) is expected to fail.
