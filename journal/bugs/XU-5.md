# XU-5: One full host makes `forecast` ask for twice the hosts

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A database fills one of three hosts. Ask for four times another service's traffic.

**Expected.** No host is needed. `plan` accepts that size on the present hosts. Without the database and its host, the forecast itself adds none.

**What happened.** "Add 3 hosts", for 0.4 reserved cores in all. 3 of 3 runs showed it. The control passed once.

**Cause,** from reading the code. The most replicas on one host is the replicas over all hosts of the pool, full ones too (`core/planner/src/forecast/demand.rs:227`, `packing.rs:97`, `401`). Each added host lowers that limit again.

**Open.** [Its test](../../tests/known-bugs/moves/xu-5-full-host-multiplies-the-forecast.py) is expected to fail.
