# The cell benchmark

## The problem

The [first benchmark](benchmark.md) has at most five hosts and endless jobs, for which a restart is free. It gave a6806c9 a harvest of 0.9 on its
fleets. With real jobs that end, the same build loses a fifth of its work to its own kills, and finishes less than static priority does.
[The method and the present figures](../contributing/harvest-benchmarks.md) are in the manual.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where clients run | A machine for every twelve hosts, across the real network | One on each host, as before. It cannot see a dead host, and would have missed [the network's stalls](stalls.md#the-network-stops) |
| How a cell grows | By blocks, each with its own services | More replicas of the same services. One client could not send their traffic, and parts of different sizes could not be compared |
| Who counts work | Each task tells its host of each unit and its result's digest, over UDP | The scheduler's own records, which rivals lack and which would judge themselves |
| What a rival's hosts are sent | Numbers in a list of tasks that each works out from the seed | Commands |
| Who causes faults | Anyone. Machines send a pulse, and a fault begins when it stops | The benchmark, which would have to change the routes of real machines |
| The harvest's divisor | What the same queue finishes in the leftover CPU time | Each kind's share of the offered work. With heavy tails, that is mostly luck in a run of minutes |

The harvest of a kind is still noisy in short runs, since one wide job at the head of the queue can fill it. So the score also gives all kinds together,
which is what the tables below call "work".

## Fixing the scenarios

They were changed four times, to make the services hold with no batch work, and never after a build with the new placement or controller had run on them.

1. The services cost two to three times what we had planned, and broke alone. Rates fell by 25 to 50%, and targets rose.
2. The rivals put the two hungriest services on the same three hosts. Declared cores were made truer, and targets rose to 25 to 60 ms.
3. The cache-bound service collapsed on slow VMs, and the computing one in flash crowds. Both were made 60% cheaper, and the front end's rate fell by a ninth.
4. `studio` got the same changes unseen, and its jobs' sizes were set from one timing of its programs.

Later the rivals' hottest replicas were put on different hosts, which helps them and the baseline.

**The void rule changed twice.** It began at 5% of stolen time or stalls of 10 ms on the clients' machines, which voided both parts of the first run. Stolen time
includes the waking of idle vCPUs. It was set at 10% and 20 ms before any comparison. After run 9, whose baseline had 100% bad windows on sick hosts and so let
anything hold, we added the rule for a baseline's own hosts. It voids that run, and was fixed before the long run was scored.
The rule is still poor. Clients with 11% stolen did not lag, and a sick host under a policy voids nothing, since a policy can cause stolen time.

## Every run

VMs of two AMD EPYC vCPUs that share physical machines with other tenants. Their speeds differ by up to a factor of two, and their traffic goes through
tunnels that use their own CPUs. Parts with one number ran at the same time, on 12 hosts each. All in this table are `market`. Bad windows are in percent, of
the front end, the SQLite service, the computing one, the cache-bound one and nginx. "Time" is the harmless tasks' time to finish over their time alone.

| Run | Load, seconds | Policy | Work | Lost to kills | Time | Bad windows | Note |
|--:|---|---|--:|--:|--:|---|---|
| 1 | backlog, 60 | `alone`; a6806c9 | | | | | First scenario. Both void under the first rule |
| 2 | backlog, 180 | `alone` | | | | 2, 11, 0, 41, 0 | After change 1. The work column is the harvest here and in run 4 |
| | | `static` | 0.83 | 0 | | 12, 100, 8, 98, 9 | |
| | | `labels` | 0.78 | 0 | | 27, 67, 24, 60, 12 | |
| | | a6806c9 | 0.49 | 22.8% | | 15, 58, 33, 49, 33 | 80 evictions |
| 3 | two thirds, 240 | `alone`; `static`; `labels`; a6806c9 | | | | | After change 2. `alone` was void, so nothing was scored. a6806c9 evicted 95 times |
| 4 | backlog, 240 | `alone` | | | | 7, 2, 0, 5, 1 | |
| | | `pools=7` | 0.44 | 0 | | 0, 0, 23, 14, 3 | |
| | | `pools=8` | 0.38 | 0 | | 22, 0, 88, 0, 0 | `pools=9` was void |
| 5 | backlog, 300 | `alone` | | | | 4, 0, 0, 22, 0 | After change 3 |
| | | `static` | 0.74 | 0 | | 21, 17, 6, 8, 13 | |
| | | `labels` | 0.75 | 0 | | 25, 10, 10, 16, 16 | |
| | | 7e19e31 | 0.73 | 0.3% | | 25, 17, 14, 9, 36 | New placement, old controller |
| 6 | backlog, 300 | `alone` | | | | 0, 0, 0, 0, 0 | The baseline of later runs that had none |
| | | `labels`, no huge pages | 0.79 | 0 | | 4, 2, 7, 13, 2 | Flattered: its speed alone was taken without them too. A second such part was void |
| | | 9516fd2 | 0.61 | 1.4% | | 39, 18, 23, 4, 28 | With each request timed at its port |
| 7 | backlog, 240 | Four rivals | | | | | [Cures for the stalls](stalls.md#what-helps). One was void |
| 8 | backlog, 240 | Placement as in e7de148 | 0.56 | 0.6% | | 12, 8, 100, 2, 8 | One sick host |
| | | With hosts kept free, as in 154e1de | 0.71 | 0.7% | | 14, 2, 25, 8, 16 | Void |
| | | The same, with a controller that was dropped | 0.58 | 0 | | 15, 29, 25, 18, 12 | |
| 9 | two thirds, 240 | `alone` | | | | 100, 28, 36, 100, 0 | Void: four sick hosts |
| | | `static` | 0.98 | 0 | 1.62 | 14, 2, 10, 10, 12 | |
| | | `labels` | 1.00 | 0 | 1.64 | 25, 9, 7, 16, 3 | |
| | | da4966e with the controller of efe197c | 0.93 | 0.7% | 2.72 | 5, 9, 1, 2, 11 | |
| 10 | intruders, 200 | 9d4f92a | 0.60 | 0 | 2.38 | 2, 12, 4, 6, 8 | |
| | | a6806c9 | 0.63 | 17.6% | 2.49 | 16, 10, 9, 13, 20 | |
| 11 | two thirds, 240 | 9d4f92a | 0.76 | 0 | 2.23 | 0, 8, 3, 0, 1 | |
| | | `static` | 0.93 | 0 | 1.57 | 14, 4, 3, 8, 8 | Void, just. That does not touch its batch work |
| 12 | run 11, swapped | 9cdf24d | 0.77 | 1.8% | 2.05 | 3, 2, 27, 6, 0 | With shallower caps, and moves of tasks that crawl |
| | | `static` | 0.91 | 0 | 1.48 | 97, 94, 100, 98, 100 | Void: half of its client's time was stolen |
| 13 | two thirds, 200 | 9cdf24d | 0.78 | 1.1% | 2.38 | 36, 41, 70, 45, 80 | Void: its client lagged. One host was cut off |

One more run never began, since copying the programs outlasted its start time. Rehearsing on one machine, with eleven loopback addresses and three servers, showed only that it works.

- **Intruders** (run 10). With nothing declared, three were named 2.6 to 2.8 s after their start, and the fourth started 2 s before the end. They kept 0 to 2% of their speed,
  on likelihoods of harm of 8 to 16%. One `dd` finished no unit in 185 s, though an event said that its cap was lifted after one. We do not know why.
- **A slow host.** In run 10 other tenants slowed one, and its replica left the endpoints 21 s after the first bad second. In run 13 we capped a host's disk, which did not
  slow its replica enough to show anything.
- **A host cut off by itself** (run 13). The client dropped its endpoint after 2.3 s, and had a replacement after 17 s.

## The long run

`studio`, seed 11, at 9d4f92a: 108 hosts, three servers and three relays, for 30 minutes. Its harvest was 0.58, or 0.43 for all kinds together, against 0.74 and 0.73 under `labels`, 0.64 and 0.68 under `static`,
and 0.58 and 0.52 under a6806c9. No policy held. The hosts lost 1.5 to 4.3% of
their time to stealing, and the clients 0.7 to 7.1%. The machine with the leader and a relay was cut off, together with 11 hosts, from second 893 to 1,194. It predates 27833e0 and 793fb61, which
run 12 has. `pack` and `index` took twice as long as planned, so the longest tasks took about 6 minutes and the backlog was 1.7 times the room.

| Bad windows, percent | Before the fault | During it, after its first 20 s | After it |
|---|---|---|---|
| `alone`, which had no fault | 5, 4, 8, 9, 10 | 4, 0, 2, 5, 0 | 1, 0, 0, 2, 0 |
| 9d4f92a | 10, 3, 10, 12, 10 | 4, 1, 6, 5, 3 | 6, 1, 5, 4, 5 |
| `labels` | 16, 9, 7, 12, 13 | 15, 7, 8, 10, 3 | 9, 1, 4, 3, 3 |
| `pools=9` | 0, 0, 3, 0, 0 | 4, 0, 32, 1, 0 | 4, 1, 5, 0, 1 |
| a6806c9 | 13, 8, 12, 5, 13 | 29, 7, 35, 5, 23 | 17, 17, 7, 9, 20 |

- **The noise is as large as the effects.** One service had from 2 to 30% bad windows in Tailbound's nine blocks, and `pools=9` beat `alone` before the fault. The comparison
  of windows says little beyond "better than a6806c9, and no worse than `labels`". The comparison of work is firm.
- **Caps take the work.** There were 5,165 caps on the CPU of all batch work together. A running task went 3.9 times slower than alone, against 1.5 under `labels`, and the hosts were 72% busy.
- **The harvest flatters Tailbound.** The two disk-writing kinds got ahead in the queue and scored 1, and the four harmless ones 0.25 to 0.52. All kinds together make 0.43.
- **Few hosts stayed free of services:** 10 of 108 at the start, and 3 after five minutes. Over the run, 49 replicas were moved to other hosts.
- **The failover was quick, and the clients missed it.** A new leader stood within 2 s, and both remaining servers had withdrawn all 11 hosts within 3 s. The clients dropped the 17 endpoints after 6.9 to 16.5 s,
  and 24,079 requests failed in the run. That spread is a long poll of 10 s plus the client's 7 s of patience, so we infer that all were watching the server that was cut off. A watcher now asks a second server
  sooner.

## The second round

[The planner's changes](crowded-hosts.md) and [the second estimator](estimator.md) came of these. All are `market` for 200 s, at two thirds load unless it says otherwise. "No CPU caps" is a trial switch in the controller.
Runs 14 to 19 had 12 hosts a part, dealt in order of their making, and neighbours in that order turned out to be alike in speed. From run 21 they had 24, dealt at random.

| Run | Policy | Time | Bad windows | Note |
|--:|---|--:|---|---|
| 14 | 95d0519 | 2.58 | 25, 15, 42, 3, 3 | One sick host |
| | `static`; `labels` | 1.72; 1.81 | 15, 3, 31, 8, 10; 11, 3, 4, 6, 5 | `alone` was void: its client lagged |
| 15 | Backlog: 95d0519 on 24; `labels` | | | 0.94 of the rival's work for each host. Void, as was `alone`: stolen time |
| 16 | No CPU caps: the old planner; its first change | 2.96; 2.26 | 11, 8, 45, 22, 10; 16, 13, 31, 6, 8 | |
| | That change with caps; `static` | 3.09; 2.03 | 5, 0, 5, 4, 21; 15, 5, 11, 13, 5 | The first was void: its client's time was stolen |
| 17 | 1ff340a; with the first change; that with no CPU caps | 2.74; 3.05; 3.10 | 5, 3, 14, 4, 2; 14, 0, 23, 11, 15; 20, 3, 34, 21, 6 | So the first change was not enough |
| | `labels` | 1.91 | 18, 8, 29, 21, 10 | One host was twice as fast as the rest |
| 18, 19 | [Empty hosts or an even spread](crowded-hosts.md#keeping-hosts-empty-or-spreading-evenly) | | | In 19, the new planner gave 2.70 with the old caps and 1.99 without, against 1.86 |
| 20 | c2d340c on 36, with faults; `static` on 12 | 2.01; 1.54 | 16, 9, 16, 2, 2; 11, 0, 11, 3, 5 | Other jobs in each. Endpoints went in 1.5 to 2.1 s, with a server cut off too |
| 21 | Paired trials; `labels` | 1.81; 1.51 | 14, 3, 23, 5, 5; 12, 10, 9, 7, 10 | Runs 21 to 24 have the same jobs, and early builds of both searches |
| 22 | The estimator; paired trials | 1.64; 1.68 | 7, 6, 5, 5, 6; 11, 4, 12, 8, 10 | 16 and 3 moves |
| 23 | `static`; paired trials | 1.63; 1.68 | 13, 8, 11, 8, 6; 12, 1, 8, 9, 8 | With the planner of 73a8063 from here |
| 24 | Paired trials; the estimator | 1.75; 1.97 | 17, 0, 8, 7, 6; 21, 5, 26, 5, 10 | 3 and 31 moves |
| 25 | `alone`, 150 s; `village` on 37 hosts held to one CPU | | 3, 0, 0, 1, 0 | The baseline of runs 26 to 28, and a rehearsal |

Then f18a4a8 was measured once. [The manual](harvest-before-rations.md#on-a-cell) has the tables. Runs 26 to 28 lasted 240 s.

| Run, seed | Bad windows: Tailbound | `static` | `labels` | Void |
|---|---|---|---|---|
| 26, 31 | 10, 7, 10, 4, 1 | 10, 13, 3, 5, 8 | 11, 23, 10, 8, 1 | |
| 27, 32 | 5, 11, 4, 2, 5 | 15, 23, 16, 13, 14 | 28, 3, 11, 23, 7 | `static`: 17% of its clients' time was stolen |
| 28, 33 | 10, 8, 8, 7, 9 | 27, 5, 8, 23, 8 | 15, 3, 9, 18, 9 | Tailbound, on the same machines: 12% |

### The second long run

`studio`, seed 12, on 159 VMs. Eleven hosts, chosen at random among those with no database or cache, and the machine with the leader and a relay were cut off from second 898 to 1,108. A new leader stood after a second.

- **The work came back, and cost windows.** All kinds together went from 0.43 to 0.71, and the hosts from 72% busy to 90%. Bad windows went from 2 to 9% to 8 to 18%, which is where the rivals are. The caps that were removed had
  probably been protecting the services, though by accident and at any price. The two long runs had different seeds and machines, and `alone` had fewer bad windows in this one.
- **Holds are rare now.** Of the running tasks' seconds, 2.0% were under the floor, 1.5% in experiments and 0.6% under a cap on all batch work.
- **Hosts stayed empty:** 27 of 108 at the start, 26 after five minutes and 19 at the end. But 58 replicas were moved or added, against 49 moved before: 42 for their size, 14 from slow hosts and 2 from a neighbour.
- **SQLite did worse than under either rival.** Disk jobs spent 80% of their time on empty hosts, and 11% beside it, where `labels` never puts them. Yet `static` does, and had fewer bad windows. Only 4 of its 36 replicas
  had no other promise on their host. We did not find which matters.
- **The disk kinds still get ahead.** They scored 1, and the other four 0.52 to 0.84.
- **Slow hosts were left late, or not at all.** A real-time thread took 75 ms of every 100 on five hosts. Eight replicas dropped out of the endpoints after 6 to 14 s, probably by failing their checks, and seven came back before they were replaced.
  The two that were out longest were replaced last, at 35 and 36 s, so we think that a replica without traffic stops counting as slow. Of the three that stayed, two were nginx. The host that we looked at put its tail at 0.1 to 0.7 of the target
  while its client saw most requests late. The third was in breach throughout. It was its service's busiest replica, which [the rule](silent-endpoints.md#slow-hosts) takes for a hot key. None of this is mended.
- **Four of one service's five replicas were among the eleven hosts.** Nothing ties their fates together, so that was chance.

`village` then ran on 200 one-core VMs and three for the servers, which were under a fifth busy. The budget allowed no more.

## Not done

Neither long run was repeated or swapped. The best split for `pools` was not found: 7 and 8 broke before change 3, and only 9 was run after it, in the first long run, where it broke one promise and harvested 0.25.
The second round ran no `intruders`. No test in CI runs the benchmark from end to end, since a run takes over 75 s.
