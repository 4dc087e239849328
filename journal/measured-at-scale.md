# The measured build at scale

Release builds of f18a4a8, on AMD EPYC virtual machines whose hosts have other guests. Every run is listed.

## The burst and admission (simulated hosts)

```sh
tailbound lab scale burst --seed N                            # and with --hosts 20000 --relays 8
tailbound lab scale api --seconds 10 --snapshots 0 --samples 0 --seed N
```

The builds ran in turn, each under its own benchmark. 6a8d3c5 has no `api`, so a6806c9's drove it, with `--program`. No check failed. Times are p50 and p99, in ms.

| Machine | Commit | Seed | Placed a second: 4,000 hosts | 20,000 hosts | Light | Busy | Unconnected |
|---|---|--:|--:|--:|---|---|---|
| 32 cores | a6806c9 | 1 | 49,976 | 27,326 | 4.3, 10.9 | 5.5, 10.9 | 4.2, 6.9 |
| | f18a4a8 | 1 | 61,980 | 45,941 | 4.0, 9.0 | 5.7, 17.2 | 5.2, 11.4 |
| | a6806c9 | 2 | 48,842 | 23,608 | 3.7, 7.4 | 4.8, 9.2 | 4.2, 8.1 |
| | f18a4a8 | 2 | 60,567 | 46,981 | 4.3, 8.4 | 5.7, 15.8 | 4.9, 20.5 |
| | a6806c9 | 3 | 46,341 | 18,255 | 4.1, 8.8 | 5.8, 10.7 | 5.4, 9.0 |
| | f18a4a8 | 3 | 62,903 | 36,153 | 4.5, 9.8 | 6.0, 15.8 | 5.7, 20.5 |
| 8 cores | 6a8d3c5 | 1 | 15,090 | | 6.4, 43.7 | 11.9, 126 | |
| | a6806c9 | 1 | 26,834 | | 5.4, 24.9 | 11.9, 47.7 | |
| | f18a4a8 | 1 | 38,760 | | 5.8, 29.0 | 13.3, 75.1 | |
| | 6a8d3c5 | 2 | 14,453 | | 6.1, 41.0 | 13.6, 109 | |
| | a6806c9 | 2 | 22,097 | | 5.7, 24.9 | 11.2, 48.7 | |
| | f18a4a8 | 2 | 35,343 | | 5.8, 29.0 | 11.9, 55.5 | |
| | 6a8d3c5 | 3 | 13,981 | | 6.2, 29.0 | 9.2, 59.2 | |
| | a6806c9 | 3 | 26,166 | | 5.0, 19.6 | 11.4, 50.9 | |
| | f18a4a8 | 3 | 34,658 | | 5.7, 24.9 | 15.8, 73.5 | |

- **[The burst](burst.md) is 27% faster than 0.1.0's** at 4,000 hosts on 32 cores, by the medians, and nearly twice as fast at 20,000. On 8 cores it is 2.4 times as fast as 6a8d3c5's.
- **Busy admission's p99 is worse than 0.1.0's in all six pairs,** by about half in the medians. Unconnected clients' is worse too, on about 100 requests a run. Neither was profiled. Two pairs on a full 8-core
  machine, before the freeze, gave 62 and 28 ms against 52 and 49, and we wrongly took that for no change.
- In the third pair on 32 cores the machine's host withheld 130 and 70 s of CPU, against 2 to 49 s in the others.

One run each at 20,000 hosts, on the 32 cores:

| | |
|---|---|
| `api --relays 12 --top-relays 3`: light; busy | 5.5, 20.0; 8.3, 38.4. 0.1.0 [once had](measurements-of-0.1.0.md#scale) p99s of 10 to 14 and 18 to 22 |
| `soak --relays 8 --seconds 120 --no-faults` | 1,200,140 tasks each succeeded once. In its four half minutes 7,571, 10,218, 9,728 and 10,437 ended a second, and 38, 0, 56 and 265 were left queued |

The manual's operations and reads are from one run with `--snapshots 2 --samples 3 --failovers 2 --operations` on the 8 cores, and one with `--operations --deploys 4`. One `GET` of logs took the 4 s after which a server
gives up on a host. We did not trace it. With four restarts at once, small jobs' p99 was 132 ms, and filling the fleet took 365 ms at p99.

One agent alone on that machine took 2.3% of a core for 10,000 spans a second from 15 tasks, and 11% for 200,000, in one run of 40 s each. The manual's 21 to 22% is for 100 tasks, on another machine.

## 4,000 real agents

One run of the manual's command. Twenty-five machines of 8 cores ran 160 agents each, and were 48 to 68% idle. Each server had 4 cores, and seven relays shared two such machines. At 238 s the leader and a lower relay
were killed, and the one relay of 480 hosts was paused, for 45 s. That is not a partition of the network, as [the last run's](forty-million-spans-again.md) was: the hosts' connections stayed open.

**It failed, on 117 of 313,260 readings.** The dead server missed 10,740 more.

| | |
|---|---|
| Spans a second | 40,006,544; up to 44,807,919 while replacements ran too. 24.2 billion in all |
| p99.9, against an exact sort | Within 1.08% |
| Fresh readings; those that were partial; those that overstated their coverage | 20,924; 12,143; 0 |
| Tasks replaced, within 20 s; moved back afterwards | 1,443; 471 |
| After healing: all hosts heard; the outage's counts exact; its coverage 1 | 3; 15; 19 s |
| A guaranteed job admitted each second: median; p99; worst | 14; 30; 299 ms |
| 31 breaches, from the second window until the servers showed the throttle, at worst | 93 ms |

The 117 are 39 windows at each of three servers, all in the first 7 audited seconds, just after 12,000 tasks had started. Thirty-eight had the right count and errors, but 1 to 10 too many requests over target, and
said that some were timed at a port. The sources listen on none. One window was a span short at a coverage of 1, which we cannot explain.

**The likely cause was not tested.** These machines take ephemeral ports from 16384 to 32767, so they overlapped `--ports`. The manual says not to allow that and every agent warned of it; we had not read their logs. On one machine,
13 outgoing connections had some task's `PORT` as their source. 1684227 ignores such a connection if it sees it open. One that was open before the port was watched would be read as requests, and the pauses between an exporter's batches as their durations.
That takes a declared port on which nothing listens. We did not run it again with other ports.

## The hour's soak

One run of `tailbound lab scale soak`, on 8 cores. **It failed one check, by 2 MiB.** All 7,200,006 batch tasks succeeded once, 81,049 replicas were redeployed, and 415,478 windows were read, all exact.
Measurements were 1.7 s old at p99, and 2.1 s at worst, while a relay was paused. Submitting a batch job took 29 ms at p99.

| Node | Minutes | Memory, MiB | Disk, MiB |
|---|---|---|---|
| A follower that ran throughout | 15 to 59 | 860, 808 | 265, 268 |
| The second leader | 25 to 49 | 921, 900 | 266, 268 |
| The first leader, restarted as a follower | 25 to 49 | **656, 690** | 266, 268 |
| Four lower relays | 15 or 16 to 59 | 49, 48; 49, 51; 48, 48; 45, 47 | |
| The top relay with every host, before its death; after | 15 to 29; 36 to 59 | 45, 46; 45, 44 | |
| The standby, before it took over; after | 15 to 29; 35 to 59 | 38, 38; 39, 34 | |

No history's file was ever over 250 of its 256 MiB.

The server that failed is the only judged one that never held [the 250,000 filling jobs](retention.md#job-records-the-historys-file-and-relays-that-take-over) since its start, so it is the best evidence, and the other two servers' fall says little.
It gained most of its 34 MiB in the first 13 minutes. A heap that was loaded compactly from a snapshot and then gains gaps would do that, but so might a leak that the others' gaps hide. We did not count its live bytes.

## The summary that the manual gave

All are from AMD EPYC virtual machines with cgroup v1, with fsync on and TLS between nodes. A range covers three runs; any other figure is from one.

**Placement and admission** (simulated), on 32 cores, in turn with release 0.1.0:

| | Hosts | The measured build | 0.1.0 |
|---|--:|---|---|
| A burst, tasks placed a second | 4,000 | 60,600-62,900 | 46,300-50,000 |
| | 20,000 | 36,200-47,000 | 18,300-27,300 |
| Admission when light: p50; p99, ms | 4,000 | 4.0-4.5; 8.4-9.8 | 3.7-4.3; 7.4-10.9 |
| | 20,000 | 5.5; 20 | |
| Admission at 500 a second: p50; p99, ms | 4,000 | 5.7-6.0; **15.8-17.2** | 4.8-5.8; 9.2-10.9 |
| | 20,000 | 8.3; **38** | |

Busy admission's p99 is half as long again as 0.1.0's. The aims are a p99 of 5 ms when light, which is missed, and of 20 ms when busy, which is missed at 20,000 hosts.

**The soak** (simulated):

| | 4,000 hosts, on 8 cores | 20,000 hosts, on 32 cores |
|---|---|---|
| Length | An hour, through five faults | 2 minutes, with no faults |
| Service tasks; batch tasks a second | 60,000; 2,000 | 300,000; 10,000, with at most 265 queued at a reading |
| Measurement age at the leader, p99 | 1.7 s; at most 1.8 in a fault | 1.9 s |
| The leader | 0.9-1.1 cores; 900-920 MiB and 268 MiB of disk, with every limit reached | 2.2-2.4 cores; 1,115 MiB and rising |
| A relay, with 1,000 and 2,500 hosts | 0.2-0.3 cores, 45-51 MiB | 0.7 cores, 72 MiB |
| Flat memory and disk | **Failed** by one restarted follower, which went from 656 to 690 MiB where 688 was allowed. All other memory and every disk was flat | Too short to judge |

**4,000 real agents** at 40 million spans a second for 10 minutes, through a failover and 480 hosts cut off for 45 s:

| | Measured |
|---|---|
| Window readings that were exact | 313,143 of 313,260. **The run failed** on the other 117, all from its first 7 s: up to 10 too many requests over target in 11 million, or one span short. The hosts' `--ports` overlapped their ephemeral ports, which is the likely cause |
| Fresh readings that overstated their coverage | 0 of 20,924 |
| The cut-off hosts' tasks all ran elsewhere after | 20 s |
| After healing: the outage's counts exact; its coverage 1 | 15 s; 19 s |
| Measurement age, p99 | 1.6 s |
| An agent with its keeper, but not the reaper, for 10,000 spans a second | 1.2-1.7% of a core and 63 MiB |
| The leader; a follower | 0.4-0.7 cores and up to 233 MiB; 0.2-0.4 cores and up to 192 MiB, both still rising |

**Operations and reads** (simulated), at 4,000 hosts. All nodes shared 8 cores, which they filled, and busy admission's p99 there was 41 ms.

| | Measured |
|---|---|
| From the leader's death or pause to the next admission | 0.8-1.0 s, in four trials |
| Admission's p99 during snapshots; while the largest service restarts (several at once) | 111; 78 ms |
| Restarting 3,700 replicas: until answered; until done | 0.2 s; 24 s |
| `fleet`; `/metrics`; a backup | 42; 97; 179 ms. At 20,000 hosts, on 32 cores: 135; 286; 416 ms |
| `status`; `capacity` of 3,700 replicas; their `logs` | 132; 21; 563 ms. One of three requests for logs took 4 s |
| `report` on 900 services with a minute or two of history; on one | 454; 17 ms |

## One agent

The whole agent on an 8-core virtual machine, in three runs that took turns with 0.1.0. Every request and span was counted.

| Load | Share of a core | Of 0.1.0 | Memory | Of 0.1.0 |
|---|--:|--:|--:|--:|
| 2 replicas answer 600 requests a second, beside two busy batch jobs | 1.9-2.0% | 1.5-1.8% | 51 MiB | 40-42 MiB |
| 15 replicas answer 10,000 a second | 6.0-7.0% | 5.5-6.8% | 53 MiB | 48 MiB |
| 15 tasks with no port send 10,000 spans a second | 2.0-2.5% | 1.9-2.0% | 40-49 MiB | 33-36 MiB |
| 100 such tasks send 200,000 | 21-22% | 17-18% | 64-72 MiB | 57-67 MiB |

The first two rows are 20 s of `lab service --kind reply`, which sends spans too, under `lab load`. They leave out the kernel's copying of packets, which the services pay for;
[timing](../docs/timing.md#what-it-costs) has that at a heavier load. The others are `tailbound lab scale spans --local 1 --tasks N --rate R --seconds 30`, over its 10 s periods.
[Tracing](../docs/timing.md#what-it-costs) has the receiver's own benchmark.

On an overloaded machine spans come late, but land in the right window, and `coverage` is below 1 until they have.
