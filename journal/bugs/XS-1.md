# XS-1: With 900 services that call each other, `status` fails, scrapes time out and discovery waits

**Found by** a model tester, at 5d7a47e3.

**Trigger.** 900 promised services, each of which calls five that were deployed before it. There is no cycle and no fault. It begins about 20 s later, when the calls have been counted.

**Expected.** `tailbound status` answers, a scrape ends within Prometheus's 10 s, and discovery does not wait for either.

**What happened.** `/metrics` went from 0.1 s to 9 to 15 s, and took 15 to 29 s of CPU each time. `/v1/fleet` and `/v1/jobs` cost the same.
`status` timed out at all three servers, and exited with 1 after 21 s: "no server could answer". The servers go on computing after the client has left.
Beside one scrape and one `/v1/fleet`, the endpoints of a job with 300 replicas took 22 s. With ten calls each, `/metrics` took 27 s. Writes stayed fast.
`status` failed in 3 of 3 runs of the script. The control passed twice: with no calls, all three take 0.1 s or less. Five tiers with six calls each took only 0.6 s, so the cost goes with the depth of the graph.

**Cause (proved by `perf`).** Every assessment calls `chain_shortfall` (`core/planner/src/assess.rs:185`). For each of up to 64 links, that walks every caller upstream anew
(`core/planner/src/chain/verdict.rs:156`; `demand.rs:49` clears the memo), and resolves names at each edge. So one list costs services × 64 × edges. The top frames were `Demands::sum`, `Job::calls` and `JobKey::resolve`, on the readers' threads.

**Open.** [Its test](../../tests/known-bugs/cells/xs-1-call-graph-stops-status-and-metrics.py) is expected to fail.
