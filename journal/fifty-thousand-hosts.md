# 50,000 hosts in one cell

**Question.** Do three servers of 8 cores carry 50,000 hosts, with 750,000 replicas in 10,000 services, 20 callees for each host,
20,000 batch starts and 500 admissions a second? Do ages stay under 2.5 s through the loss of relays and the leader, and is the cell
whole within 60 s of an overload? If not, which stage gives way first?

One machine cannot say. At 3,000 hosts the relays and the hollow hosts together took 0.5 ms of CPU for each host-second, which is 25 cores
for 50,000 before any server runs, and a run on 32 cores never reached steady load. So the run takes several machines: one for each server
and top relay, one for `lab scale load`, and eight that each have 6,250 hollow hosts and their two relays.

**Answer.** They carry it, and ages and failover meet their goals. Admission, the batch rate, a change of endpoints and the history's recovery do not.

## Runs

All ran on shared AMD EPYC VMs of two generations, joined by tunnels. Other tenants took up to 3 of a VM's 8 cores. Eight machines of hosts proved too few:
their bursts lasted most of a second, and hosts were called silent. From run 3 on there were twelve. Each row is one run, and no run had deploys.

| Run | Build | Offered each second: batch tasks; admissions | Result |
|--:|---|---|---|
| 1 | Steps 1-3 | 20,000; 500 | Sketches were shut off before the cell was full. Age p99 8-15 s. 3,000 starts a second |
| 2 | Also 4-7 | 2,500; 500 | Age p99 2.1-4.2 s. Sketches were put off now and then, and never caught up |
| 3 | Also 8 and 9, incremental assignments and the pipelined batch lane | 20,000; 500 | Steady for 45 s, with age p99 2.0-2.4 s and 5,000 starts a second. Then admissions queued for up to 25 s and sketches were put off. That began before the first of three faults |
| 4 | The same | 0; 500 | **Passed.** Age p99 2.0 s. Admission p50 38 ms, p99 203 ms |
| 5 | The same cell | 20,000; 20 | A relay, a top relay and the leader were killed. Age p99 2.0 s, at most 0.77 s between admissions, 11,000 starts a second, and up to 37,000 once submissions ended. Windows stayed exact through the relays' deaths. The restarted server refused latency queries to the end, 80 s later |
| 6 | Steps 1-11, with the old batch lane | 0; 500 | Age p99 2.2 s. Admission p50 27 ms, p99 138 ms. Windows were short at the end, with no fault |
| 7 | The same cell | 2,000; 20 | The leader was killed, then everything was starved for 60 s, then every lower relay was down for 60 s. Admissions resumed within 6 s and all hosts were fresh within 18 s of each. The windows never caught up. It was ended before its last checks; 4,000 sampled replicas all still ran |

## Steps

A build took ten minutes, so several steps share a run. Where a step has a figure of its own, that is from `perf` or the relays' counters in the runs before and after it.
Steps 1 to 3 were profiled at 3,000 hosts on four CPUs, where a lower relay went from 277 to 250 µs in all.
**Steps 10 and 11 were not merged,** since run 6 showed no gain and failed a check that run 4 had passed. They are commit 2fc6b958 and its parent.

| Step | Change | Gain by itself |
|--:|---|---|
| 1 | Relays add sketches up unpacked, and read short ones without branches | Checking and merging sketches: from 56 to 25 µs for each host-second at a lower relay |
| 2 | Relays ask only for new callees, and a host's repeated wants no longer visit every follower | The directory: from 12 to 6 µs |
| 3 | Names and small numbers are decoded without calls or spare allocations | Numbers: from 6 to 1 µs. Allocation: from 13 to 11 |
| 4 | The hub takes 256 messages at each hold on its lock, and fleet-wide scans have threads of their own | With 5: the median age fell from 6.6 to 1.5 s, though at a lower batch rate |
| 5 | The planner's map of hosts keeps values four to a node. A refusal stops early when few hosts are fresh | `Fleet::observe` took 8 µs a digest before and 5 to 8 after, on different processors: no clear gain |
| 6 | Relays hold each old second for a second, so that a backlog merges | Not measured alone |
| 7 | Corrections are added up for each bundle, totals stay unpacked, and a trim does a bounded share | `charge_through`, with most hosts owing: 0.19 cores before, 0.13 after |
| 8 | A large relay waits up to 400 ms for its hosts, whose resends wait longer too. A backlog gives way to the present | A top relay sent 51,000-65,000 cells a second before, and 15,000 after. `handle_bundle` fell from 0.58 cores to 0.33. **This made the cell steady** |
| 9 | A debt's parts store their jobs once | With 8: writing checkpoints fell from 0.46 cores to 0.10 |
| 10 | Changed endpoints go ahead of the listings that only may have changed | None end to end: see below |
| 11 | No copy of the history begins while a relay's queue stands, and a copy keeps all that arrives meanwhile | Not measured alone. The leader began one copy in 100 s, against four in 120 s |

## Floors

In µs for each host-second. The floors are estimates.

| | Floor | Spent in runs 4 to 6 |
|---|---|---|
| Lower relay | 120: an idle host costs 95, which is mostly four pulses and one read through TLS and the kernel; 35 sketches at 0.5; 20 callees' reports at 0.3 | 270-310, or 2.5 times |
| Top relay | 12: 3.5 cells decoded and merged, and 1.3 kB to each of three servers through TLS and TCP | 35, or 3 times |
| Follower, without the log | 8: a digest decoded, 15 replicas' running means, one contributor and one cell | 33-37, or 4 to 5 times |

## Wrong guesses

- **That the servers lacked CPU.** In run 1 the leader's four feed threads were a third busy, and digests were 6 s late.
- **That the cost of each cell mattered most.** The number of bundles did: each has most of the 20,000 services and callees in it, however few hosts it is from.
- **That publishing made a change of endpoints take 8 s.** A pass did take 0.37 cores. But after step 10 the median was 9 s, and the events showed why:
  the reconciler stops the replica that late. In the two changes that were traced, a host heard within 0.3 s of the stop.

## Next

1. **The history's one lock.** While a backlog arrives it is held all the time: about 60% for `handle_bundle`, and the rest for trims, debts and the checkpoint's copy of the books.
   The limit then overshoots, queues stand for 5 to 10 s, and new seconds are put off again. Shard the slices by job, and keep each host's out-of-order deltas as ranges.
2. **A copy of the history** is joined under that lock, and is refused whenever the peer lags the copier by a second.
3. **The reconciler** should visit a service that a user has changed before the thousands whose timers have run out.
4. **Admission and the batch lane** share a leader whose commits took 14 ms here.

## The summary that the manual gave

[Later runs](an-hour-at-fifty-thousand.md) replaced these figures.

| | Goal | Measured |
|---|---|---|
| Measurement age, p99, while a relay, a top relay and the leader are killed | Under 2.5 s | 2.0 s, and 2.2 s in the worst 6 s |
| From the leader's death to the next admission | Under 2 s | 0.8 s |
| The leader | Under 8 cores and 16 GiB, and flat for an hour | 3.3-5.8 cores and 3.3-4.2 GiB, or 8 GiB when overloaded. **No run lasted an hour** |
| A follower | | 1.9-3.2 cores and 2.2-2.8 GiB |
| A top relay with 16,700 hosts; a lower relay with 2,100 | | 0.6 cores and 310 MiB; 0.6 cores and 220 MiB |
| Admitting and starting all 750,000 replicas | | 61-69 s |
| Admission at 500 a second: p50; p99 | p99 under 20 ms | **27-38; 138-203 ms** |
| Batch starts a second | 20,000 | **11,000** beside 20 admissions a second, and **5,000** beside 500. After a failover almost no task ended for 15 s |
| From lowering a service's replicas until its callers know, p99 | Under 0.5 s | **21 s** beside 500 admissions a second, nearly all before the leader stops the replica. The last of 4,352 callers heard 0.1-0.9 s after the first |
| All hosts connect at once, or servers and relays get a tenth of their CPU for a minute | Whole within 60 s | Admission resumed within 6 s, and every host was fresh within 18 s. **The latency windows were not exact within 60 s** |
| A restarted server has its history back | | **Not within 80 s.** The other servers answered meanwhile |

At this size a server takes in sketches barely faster than the hosts make them, so a backlog shrinks slowly or not at all. In four of the five runs that reached full load,
some server's windows were still short at the end, and one of the four had no fault in it. The short windows had a [coverage](../docs/history.md#coverage) below 1, and no count was wrong.
With 20,000 batch tasks and 500 admissions offered each second, admissions queued for up to 25 s and some got a 503.
