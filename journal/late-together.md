# Why every service was late in the same second

## The problem

On `harbor`, most bad windows came in [seconds that hit four or five services at once](sizing-for-full-hosts.md#against-39a60e16). The suspects were kernel locks that the hosts share, the gateway, and the clients.

A model made the runs below, on 32-CPU AMD EPYC VMs with cgroup v1.

## The trace

The clients logged each late request, and the gateway each slow attempt and its host. `bpftrace` logged every wait of over 2.5 ms in a run queue or in uninterruptible sleep, and every gap in a CPU's timer.
Each late request was matched with the waits that overlapped it. The probes cost CPU themselves, so these runs show causes and are no scores.

**The gateway was the cause.** In each burst the three CPUs that it had were busy without a break for 100 to 170 ms, where the hosts showed nothing in common. Late requests were spread evenly over each service's hosts.

| Run of 60 s, traced | Seconds bad for all five services | Other bad seconds of `shop` | Of `login` | Of `search` |
|---|--:|--:|--:|--:|
| Seed 3 | 4 | 0 | 0 | 2 |
| Seed 1 | 2 | 0 | 0 | 0 |
| Seed 3, with small pages and start-ups last | 7 | 1 | 1 | 3 |
| Seed 1, the same | 2 | 0 | 0 | 5 |

The bad seconds of `search` and `assets` alone were mostly shorter waits of the gateway's threads for a CPU.

Three things seem to turn a hiccup into such a burst. The trace shows the first two, and the third is from reading the code.

- **The gateway ran on a work-stealing runtime,** which [costs the router a third more CPU](router-cost.md#http11) than a runtime for each thread. Its threads queued behind each other, and yielded on each other's locks.
- **It has little CPU to spare.** It has four, and the benchmark's clients take half of one at real-time priority.
- **It took its own stall for its replicas'.** Every open request became overdue at once, and was hedged or reported to a witness. Each cancelled hedge closed a connection. Every replica then looked suspect, so each new request first opened a socket to ask whether the host was alive.

## What changed

- The gateway serves each client's connection on one thread, as a host's router does, with a thread for each CPU. The price is that one HTTP/2 connection gets one thread.
- A proxy whose timer fires late waits that much longer before it hedges or complains. It also reads the answers that have arrived before it asks whether a host is alive.
- Threads that carry requests no longer write the endpoints' files, or wait for a lock that is held while one is read.

## What that gained

Each row is **one run** of 45 s, with no kernel probes, of 8c22f9279 with switches. That build still put start-ups last. The targets were fixed at twice the usual own p99s: 12.4, 15.2, 12.4, 6.0 and 4.6 ms. Work includes unfinished tasks.

| Gateway | Its CPUs | Seed | Stolen | Bad windows | Its cores | Work |
|---|---|--:|--:|--:|--:|--:|
| **New** | Four, one shared with the clients | 3 | 0.0% | 0 of 195 | 1.6 | 370 |
| New | Three of its own | 3 | 0.8% | 23 of 180 | 1.7 | 307 |
| New | Three of its own | 1 | 0.1% | 12 of 192 | 1.7 | 382 |
| Sixteen new ones, of one thread each | Three of their own | 3 | 0.0% | 160 of 195 | 2.8 | 324 |
| Work stealing, as before | Four, one shared | 3 | 18% | Void | 1.9 | |
| Work stealing, with the other changes | Three of its own | 3 | 14% | Void | 1.9 | |

Other tenants spoiled both runs with work stealing, so **no change has a gain measured by itself.**

**The gateway is still the bottleneck.** It takes about 0.2 ms of CPU for each request here, the kernel's delivery to the next machine included. With three CPUs it still had bursts, of at most 47 ms where the traced ones reached 1 s.
Sixteen gateways use up the CPUs that one machine can spare for them, so `--callers 16` now measures that shortage, and says nothing about routing. The next step is a profile of the gateway under this load.

## Against 39a60e16 and labels

The new build was d6770b4e0, without the mark on start-ups, and with the benchmark's usual CPUs. Each row is one run of 40 s on `harbor`. They share one calibration, whose own p99s were 5.5, 6.4, 5.6, 2.7 and 2.1 ms. No run was void.

| Policy | Seed | Bad windows | `ledger`'s | Finished CPU s | With unfinished | Idle under a throttle | Proxy's cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| The new build | 1 | 9 of 173 | 1 | 182 | 316 | 12% | 1.7 |
| The new build | 2 | 3 of 168 | 0 | 171 | 368 | 8% | 1.7 |
| 39a60e16 | 1 | 8 of 173 | 6 | 117 | 267 | 12% | 1.6 |
| Labels, behind HAProxy | 1 | 24 of 173 | 3 | 341 | 507 | 0 | 1.1 |

**The promises still do not hold.** Only `login` had no bad window, and the other four had 3 to 6%. Every p99 over a whole run met its target. There was no run without batch work to set the bar, and none of separate pools.

- Six of the twelve bad windows came in seconds 2 and 3, when replicas are added. Holding batch work back until then was not tried.
- The other six were of `search` and `assets`, whose targets are the tightest. No second was bad for all five services.
- The gateway takes no less CPU than that of 39a60e16, and half as much again as HAProxy.
- With seed 1 the new build finished 1.6 times the work of 39a60e16, and 0.53 of that of labels.

A host's loss and the held-out scenarios were not run.

## Wrong guesses

- **Kernel locks.** No burst had one. The many waits in `d_alloc_parallel` were an error of the probe, which had missed a wake-up.
- **Huge pages in the gateway.** They had [stalled the lab's service](benchmark.md), but the bursts stayed without them. Gateways and routers keep small pages all the same, since their memory then follows their load.
- **That the clients were in the gateway's way.** Keeping it off their CPU left it three, and made things worse. That change was reverted.
- **Start-ups.** Commit 39d3dd006 marked a replica idle until it was ready, for as long as it got its reservation. It was reverted, since it throttled guaranteed tasks and so failed every fault run. In the traced runs 10 to 14 replicas were added in the first 3 s. That cost no window before the change, and one second of two services after it, so no gain is shown.

## Not changed

Each run still had 34 to 45 resizings. Their reasons were not traced.
