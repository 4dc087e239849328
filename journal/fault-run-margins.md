# How near the fault runs come to their bounds

CI's fault runs failed about half the time, each time for another rare cause. A run takes up to 11 minutes, so we could not wait for each cause to show.
We read the checks and the rig for races, and measured in about 20 kept histories how near each had come to its bounds. Throttling is in [CK-10](bugs/CK-10.md).
Several of these runs shared a machine with builds, at a load of up to 230.

| Figure | Bound | Worst seen | Verdict |
|---|--:|--:|---|
| A restarted server is logged as cut off and running, before it listens | 0.2 s | 0.12 s | Rig fixed |
| A sound host is unmeasured behind `relays-crawl` | 17 s | 14.8 s | Relay fixed |
| A sound host is unmeasured in `agent-pause` | 17 s | 12.5 s | Steady |
| A 503 | 5 s | 4.54 s | A latency read waits 4 s for its server's start, and then 0.5 s more. From 4.9 s on it is a 504 |
| `holding` after a host fell silent | 3.1 s | 2.55 s | Steady |
| A host that was cut off is listed | 3.1 s | 2.24 s | Steady |
| A plain read after `lasting-split` | 2 s | 0.71 s | 1.8 s before [CK-16](bugs/CK-16.md)'s second fix |
| Coverage is short after an agent's restart | 15 s | 11 s | 10 s for the exporter's back-off, and the agent's start |
| Spans are lost before a crash | 4 s | 1.2 s | Steady |
| A window differs from its client's count | All of its slack | 35% | Steady |
| A promise holds again in the recovery benchmark | 120 s | 40 s | A lossy host took 73 s before its router was left out |

## In the product

**A sound host was marked as flapping.** An outage is a gap of 4 s in a host's digests, and it is excused if other hosts had one too. A server that is paused or cut off for about 3 s
sees gaps of 3.9 to 4.1 s, so only some hosts seem to have one. We logged every gap on three servers through five storms. Of 70 outages, 40 had no cut of the host behind them.
Each of the 40 ended within a second of a time in which that server had heard no host. The leader now blames no host for outages that ended before 10 s had passed since such a time.
That also sets aside 21 of the 30 real ones, so a host that flaps during other trouble is found a flap or two later.

- We first took 1.5 s without any digest for deafness. `relays-crawl` then got a host blamed: its gaps are 1.3 to 1.5 s. Without a fault the longest was 1.1 s, so the threshold is 1.2 s.
- Taking the deaf time out of each gap was rejected by reading. A host that dials late after a shared silence would then have had an outage of its own.
- We guessed that brief pauses of an agent pass for cuts. None of the 70 was one, so that rule is unchanged.

Left: a host was once unheard for 4.1 s while only its relay was paused. Two such gaps in 45 s would mark it, if under a third of the other hosts shared that relay.

**A relay dropped digests as it woke.** After a pause of over a second it took the servers for silent until it had read their beacons, and dropped what it read from its hosts first.
We found this by reading, after one server had a digest that two others lacked. A relay now keeps urgent messages for a second after a stall of its own.
The oldest measurement in `relays-crawl` had been 14.8, 10.4 and 8.7 s old. In six rounds with both fixes it was at most 8.0 s old, and no host was blamed.

## In the rig and the checks

| Mistake | How it showed | Now |
|---|---|---|
| A witness listed `/proc` while it examined processes. A stop-first replica's successor starts some tens of milliseconds after its end, so one sample could hold both | Found by reading. Minutes later a run failed `deploys`, with four replicas of three | It lists first. It also drops a scan that took over 2 s; some had taken 8 s |
| `guaranteed tasks` did not know stand-ins | One run failed on two that the manual promises. It needs a brief job that is placed just before a cut, and stopped late | One is allowed for each replica and cut. [A second reader checked it](restored-checks.md) |
| Each kill and restart read the command line of every process on the machine | A restart of three servers took 44 s. By our reading it waited for starved compilers | The rig deals only with its own children |
| `leader-vanish` logged the end of its cut after the restart | Only as the first row above | It logs that first |

We also suspected the files that libfaketime leaves in `/dev/shm` when a process is killed. A process whose id already had both of them started, and got its faked time.
