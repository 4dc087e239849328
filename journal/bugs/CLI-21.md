# CLI-21: forwarded telemetry was acknowledged and then dropped

**Found by** a model tester, at c88506b.

**How it showed.** With 15 tasks and a healthy collector that answered in 100 ms, 27% of trace exports and 35% of log records never arrived. Each had
been answered with success, and `status` and `why` said nothing.

**Cause.** The agent answered first and looked for room in its queue afterwards. It sent only 8 exports at once, which at 100 ms is 80 a second.
The same mistake stood twice more: it gave up on an export after five retries, and threw its queue away when it was stopped.

**Fix.**
- An export is acknowledged only once it is in the queue. Logs and metrics that find no room get 429. Spans are measured and reported as rejected, since
  an SDK that retried them would hold back its later ones.
- Up to 256 are sent at once, and an accepted export is retried until the collector gives a final answer.
- The queue has a thread of its own, and a stopping agent waits up to 3 s for it and [keeps the rest](USE-4.md).
- `status` and `why` say when an export was not forwarded.

**Tests.** The last four in `ingest/tests/receiver/forwarding.rs`, which all failed without the fix, and
`spans::status_and_why_say_that_the_collector_refuses_a_tasks_exports`, which was written after it.

**Cost.** One more thread, and up to 256 connections to the collector. The queue is bounded at 80 MiB. A new kind of remark on the wire.

## A killed agent

The first fix kept the queue in memory, so a killed agent lost what it had acknowledged. Answering only after the collector has would delay measurement, and add the
collector's time to each request of a program that logs synchronously.

**Fix.** Each export is written to a file (`ingest/src/forward/spool.rs`, mode 0600, with the token blanked) while it is being sent, and is acknowledged when either is done.
The writes are on other threads than the receiver's. None is made on a disk that the agent calls full. If neither is done in time, logs and metrics get 429 and leave the queue,
and spans are reported as rejected and stay in it. A retry of spans that an earlier agent counted is forwarded, since that agent may have died between the two.

**Tests.** `spans::an_export_outlives_a_crash_of_its_agent_while_the_collector_is_away`, seen to fail on the program before the fix, and the last three in `forwarding.rs`, which were written with it.

**Cost.** A file is made, renamed and deleted for each export, and its answer waits for the first two. On a full or stalled disk it waits for the collector: up to 100 ms for spans, and 5 s for the rest.
After a crash an export may arrive twice.

## A power cut

The files were not synced, so a cut lost all 60 of 60 acknowledged exports in a test.

**Fix.** Checksummed, append-only segments with one shared sync: see [the decision](../durable-telemetry.md), which has its cost. A retry of spans whose first copy had not become safe
was acknowledged as a duplicate, and now waits like the first.

**Tests.** `power_cut::telemetry_that_was_acknowledged_reaches_the_collector_after_a_power_cut`, seen to fail on 273a428, and `a_spool_of_release_273a428_is_delivered`.
