# YL-17: Forwarded spans are lost at a ninth of the stated backlog

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The collector is down while a task sends 7,000 exports of one span, 3 MiB in all. The agent's own `OTEL_BSP_SCHEDULE_DELAY=100` makes exports that small at low rates.

**Expected.** All arrive, as the same spans do in larger exports.

**What happened.** 1,880 were lost, with the collector 2.2 MiB behind. `status` did say that some were not forwarded.

**Runs.** 2 of 2, and the control passed.

**Cause,** from reading the code. `node/ingest/src/forward/mod.rs:205` charges each export at least 4 KiB, so a host keeps 5,120. The manual does not say so.

**Open.** [Its test](../../tests/known-bugs/moves/yl-17-spans-are-lost-at-a-tenth-of-the-stated-backlog.py) is expected to fail.
