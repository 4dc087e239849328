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
- **It had four threads for three CPUs.** The benchmark's clients have real-time priority on the fourth. HAProxy was given three threads.
- **It took its own stall for its replicas'.** Every open request became overdue at once, and was hedged or reported to a witness. Each cancelled hedge closed a connection. Every replica then looked suspect, so each new request first opened a socket to ask whether the host was alive.

## What changed

- The gateway serves each client's connection on one thread, as a host's router does, with a thread for each CPU. The price is that one HTTP/2 connection gets one thread.
- A proxy whose timer fires late waits that much longer before it hedges or complains. It also reads the answers that have arrived before it asks whether a host is alive.
- Threads that carry requests no longer write the endpoints' files, or wait for a lock that is held while one is read.
- The benchmark keeps gateways and HAProxy off its clients' CPU.

## Wrong guesses

- **Kernel locks.** No burst had one. The many waits in `d_alloc_parallel` were an error of the probe, which had missed a wake-up.
- **Huge pages in the gateway.** They had [stalled the lab's service](benchmark.md), but the bursts stayed without them. Gateways and routers keep small pages all the same, since their memory then follows their load.
- **Start-ups.** A replica that is not ready now comes last among a host's committed tasks, for as long as it gets its reservation. In these runs 10 to 14 replicas were added in the first 3 s. That cost no window before the change, and one second of two services after it, so no gain is shown.

## Not changed

Each run still had 34 to 45 resizings. Their reasons were not traced.
