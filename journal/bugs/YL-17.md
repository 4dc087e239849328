# YL-17: Forwarded spans are lost at a ninth of the stated backlog

**Found by** a model tester, in release 0.6.0.

The collector is down while a task sends 7,000 exports of one span, 3 MiB in all. The agent's own `OTEL_BSP_SCHEDULE_DELAY=100` makes exports that small at low rates.

1,880 were lost, with the collector 2.2 MiB behind. `status` did say that some were not forwarded.

**Cause.** `node/ingest/src/forward/mod.rs:205` charges each export at least 4 KiB, so a host keeps 5,120. The manual does not say so. This was read from the code.

**Open.**
