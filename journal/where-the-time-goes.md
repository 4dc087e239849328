# Where the time goes

## The question

The main job is batch work finished on a full cell while promises hold. [The one-machine cell](fair-cell-benchmark.md) leaves two questions that only separate machines can answer.

1. Its hosts share caches and cores, so filling one host slows the others. That flatters separate pools, and may hide what Tailbound can gain. What does each policy finish when hosts are apart?
2. It has eight hosts and one gateway. How does the policy behave with hundreds of hosts and many callers?

## The answer

**Tailbound took 4.5 times the hardware's limit, and its rivals 1.8 to 2.8 times.** It finished half as much as idle priority. Its hosts were idle under a throttle for 15% of their time, and idle with no task for 8%, while hundreds of tasks were queued. The servers and agents are not the limit. [Deleting rations and widening services](#after-the-first-changes) showed no gain on these machines.

All three runs are **void** by [the benchmark's rule](../contributing/harvest-benchmarks.md#void-runs), because other tenants took 16 to 42% of the time of the clients that sent traffic. So they measure work and CPU time, and cannot show that any promise holds. Each is one seed, and a model made them.

## What ran

`harbor` with a backlog, for 210 s, on the product of 064f6d78 in a release build. **The largest Tailbound cell had 112 hosts, against the brief's 4,000.** The budget for machines set that size.
All policies ran at the same time, on 255 VMs with AMD EPYC processors and cgroup v1. Hosts were dealt at random. A host had three CPUs, and a fourth for the tunnel that carried its traffic.
The VMs' speeds differ by up to a factor of two, and a round trip takes 2 ms, so the targets were 33 to 81 ms.

`tailbound lab bench score FOLDER --with-void` prints every table below, and `tailbound lab bench run` prints them for one machine.

## The table

**The limit** is the CPU time that the finished work takes on an idle host, divided by the CPUs that the services leave when alone, which was 52.6%. It counts no disk time, and no slowdown from shared caches.
**The opening tasks** are those that wait at second 0. Their limit is counted the same way, and is at least the longest task. "No" means not within the run.

| | **Tailbound** | `labels` | `idle` | `pools=5` | `pools=6` | `alone` | `batch-alone` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Hosts | 112 | 24 | 16 | 16 | 16 | 24 | 16 |
| Finished CPU seconds, for each 8 hosts | 588 | 1,226 | 1,208 | 1,456 | 933 | | 3,837 |
| Seconds taken | 210 | 210 | 210 | 210 | 210 | | 210 |
| The limit for that work | 47 | 97 | 96 | 115 | 74 | | 160 |
| **Taken ÷ limit** | **4.5** | 2.2 | 2.2 | 1.8 | 2.8 | | 1.3 |
| Bad windows | 7.2% | 4.0% | 8.8% | 10.2% | 25.5% | 2.4% | |
| With the clients' lagged seconds | 29% | 16% | 16% | 16% | 35% | 17% | |
| **Phases: half, 90%, last, in s** | | | | | | | |
| Hosts join | 1.9, 2.1, 2.3 | | | | | | |
| 98 services become ready | 1.7, 2.5, 4.0 | | | | | | |
| Hosts start a task | 2.3, 4.9, 10.1 | 0.1, 0.2, 0.2 | 0.1, 0.2, 0.2 | 0.1, 0.1, 0.1 | 0.1, 0.2, 0.2 | | 0.1, 0.2, 0.2 |
| Opening tasks start | 60, no, no | 16, 159, 189 | 0, 38, 42 | 21, 44, 51 | 48, 79, 88 | | 0, 10, 12 |
| Opening tasks finish | 142, no, no | 65, 192, no | 45, 92, no | 36, 55, 74 | 60, 90, 111 | | 14, 34, 71 |
| The limit for the last | 60 | 60 | 43 | 43 | 43 | | 43 |
| **Requests: p50, p99 in the median block, in ms** | | | | | | | |
| `shop` | 13, 121 | 13, 79 | 13, 62 | 11, 50 | 13, 70 | 11, 40 | |
| `ledger` | 9, 44 | 9, 56 | 8, 52 | 7, 43 | 9, 62 | 7, 35 | |
| `login` | 7, 35 | 9, 58 | 8, 50 | 7, 41 | 8, 65 | 7, 31 | |
| `search` | 5, 24 | 6, 47 | 5, 46 | 5, 37 | 5, 42 | 5, 24 | |
| `assets` | 4, 23 | 6, 45 | 4, 35 | 4, 25 | 5, 34 | 5, 23 | |
| The worst p99 of any block | 1,102 | 111 | 84 | 157 | 84 | 517 | |
| **The hosts' time, in %** | | | | | | | |
| Services | 37.8 | 42.1 | 43.3 | 37.9 | 39.6 | 41.4 | 0 |
| Batch work | **17.6** | 36.0 | 34.0 | 32.7 | 21.1 | 0 | 87.2 |
| Tailbound's processes | 3.2 | 0 | 0 | 0 | 0 | 0 | 0 |
| Kernel, tunnel and the benchmark | 6.1 | 7.5 | 7.1 | 5.0 | 4.8 | 6.2 | 2.3 |
| Waiting for the disk | 0.7 | 0.6 | 0.8 | 2.9 | 2.2 | 0.9 | 4.7 |
| Idle under a throttle | **15.0** | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle with no task | **8.1** | 7.3 | 6.9 | 17.8 | 21.2 | 39.7 | 2.5 |
| Stolen | 11.5 | 6.4 | 7.8 | 3.9 | 11.1 | 11.8 | 3.3 |
| Network and disk interrupts, within the above | 1.9 | 1.5 | 1.5 | 1.1 | 1.4 | 1.8 | 0.3 |

The shares are of the whole run, since Tailbound never reached its 90%. Up to the rivals' 90%, theirs differ by at most 4.1 points. They come from `/proc/stat` and the cgroups, three times a second. Idle time counts as throttled only as far as tasks that had a limit could have used it. The kernel's share is the remainder.

### Why the last were last

| An opening task's mean seconds | Tasks | Its length alone | Queued | Working | Slower CPU | Throttled | Waiting for a CPU or the disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Tailbound, finished | 457 | 12 | 29 | 11 | 2 | 10 | 18 |
| Tailbound, unfinished | 361 | 15 | **197** | 2 | 1 | 5 | 5 |
| `idle`, the last tenth | 9 | **33** | 9 | 29 | 14 | 0 | **106** |
| `labels`, the last tenth | 17 | 32 | **145** | 17 | 2 | 0 | 46 |
| `pools=5`, the last tenth | 9 | 21 | 38 | 18 | 1 | 0 | 6 |
| `batch-alone`, the last tenth | 9 | **36** | 3 | 34 | 4 | 0 | 5 |

Tailbound's last tasks waited for others. They were of ordinary length, and no fault or slow machine held them up. Under `idle` the last were long tasks that services crowded out, and no rival moves a task.

The slowest requests had other causes:

- **One slow machine had two databases.** Tailbound put 2 of the 14 on one of 112 hosts. From second 60 other tenants took about two thirds of that host's time, and both shops failed every request for the remaining 140 s, 339,000 in all. Tailbound called the host sick at second 87 and moved the other replicas, but a volume pins a database. The requests timed out, and were not refused. In the third run, both builds put four of five databases in pairs.
- **Three gateways' machines** lost 29 to 50% of their time, and failed 826,000 requests. HAProxy failed likewise on such machines, in the calibration and in the second run.

### With 16 callers

Seed 2, on 93 other VMs. Tailbound had 80 gateways. The targets were 40 to 167 ms, and `alone` missed them, since one of its two clients was starved.

| | **Tailbound** | `labels` | `pools=5` | `alone` |
|---|--:|--:|--:|--:|
| Hosts | 40 | 16 | 8 | 16 |
| Finished CPU seconds, for each 8 hosts | 644 | 902 | 1,203 | |
| Taken ÷ limit | **4.5** | 3.2 | 2.4 | |
| Bad windows; with lagged seconds | 3%; 20% | 27%; 25% | 0%; 28% | 13%; 25% |
| Seconds in which the clients lagged | 53% | 20% | 85% | 27% |
| Batch work; idle under a throttle; with no task, in % | 22.5; 13.6; 7.9 | 31.8; 0; 6.5 | 29.6; 0; 21.9 | |
| Cores of a block's 16 proxies | 2.0 | 1.3 | 1.3 | 1.2 |

### After the first changes

Seed 3, on 132 other VMs, with one caller and targets of 78 to 121 ms. The two builds ran the same jobs at the same time, on different machines, which were not swapped.
The newer is c8c57d78. It has no rations, and sizes services for full hosts. It also paces a writer on every host for a service that may share its disk, which was not merged.

| | **064f6d78** | **c8c57d78** | `labels` | `alone` |
|---|--:|--:|--:|--:|
| Hosts | 40 | 40 | 16 | 16 |
| Finished CPU seconds, for each 8 hosts | 1,004 | 750 | 1,763 | |
| The limit for that work, of 210 s | 74 | 55 | 130 | |
| **Taken ÷ limit** | **2.8** | **3.8** | 1.6 | |
| Bad windows; with lagged seconds | 1.8%; 37% | 2.6%; 20% | 0; 0.3% | 0; 0.3% |
| Hosts start a task: half, 90%, last | 3.2, 5.6, 5.7 | 0.2, 3.6, 6.7 | 0.2, 0.2, 0.2 | |
| Opening tasks start | 68, no, no | 33, no, no | 19, 90, 104 | |
| Opening tasks finish, against a limit of 55 to 60 | 112, no, no | 112, no, no | 46, 109, 159 | |
| `shop`'s p50 and p99 in the median block, in ms | 11, 144 | 27, 1,011 | 10, 28 | 8, 34 |
| `ledger`'s | 7, 29 | 16, 100 | 9, 27 | 5, 32 |
| Services, in % of the hosts' time | 32.8 | 38.4 | 37.8 | 37.7 |
| Batch work | 29.1 | 23.1 | 46.5 | 0 |
| Tailbound's processes | 2.9 | 3.7 | 0 | 0 |
| Kernel, tunnel and the benchmark | 5.7 | 5.6 | 7.5 | 5.9 |
| Waiting for the disk | 1.0 | 0.2 | 1.1 | 0.8 |
| Idle under a throttle | 11.4 | **16.7** | 0 | 0 |
| Idle with no task | 9.1 | **3.0** | 5.3 | 48.3 |
| Stolen | 8.0 | 9.4 | 1.7 | 7.2 |
| Blocks whose gateway or proxy lost over 15% of its machine | 2 of 5 | 4 of 5 | 2 of 2 | 1 of 2 |

**The newer build fills the hosts, and throttles then take back more than that gained.** Its idle time under a throttle rose from 7% in the first 30 s to 24% in the last. The last tasks again waited in the queue, for about 200 s.
The loss may be luck: the same old build took 4.5 times the limit in the other runs, and `labels` drew the quietest hosts here. Two things were not traced. The newer build called no host sick, though two lost over half their time, where the older called six. It also logged 48 pacings for a shared disk, though each VM has its own virtual disk.

## What stands in the way

1. **Throttles leave 15% of the hosts idle,** which is nearly as much as all the batch work that ran. The share was the same on the quietest quarter of the hosts (2% stolen) as on the worst (27%). There were 1,218 throttles and 43 named harms.
   The services have bad windows here with no batch work, so I infer that batch work pays for stalls that it did not cause. 465 throttles were floors, and 205 were freezes, some on four requests. Batch work fell from 23% to 12% of the hosts' time in two minutes.
2. **Too few tasks ran:** 196 on 336 CPUs. The newer build cuts the idle time with no task to 3%, which leaves the throttles.
3. **Work beside a service is dearer.** Tailbound's finished opening tasks took 19% more CPU time than alone, and `idle`'s 20%, against none in a pool. With the 11% that was stolen and the 3% of its own processes, Tailbound could at best reach about 1.5 times this limit here.
4. **Sizes churn.** 70 services had 928 resizings and 73 moves in 210 s.

The servers used 0.3 cores on average and 0.6 at most. An agent used 0.05, and a router 0.04.

## Wrong guesses

- **I expected separate machines to stop flattering pools.** They did not. A pooled task ran at 0.95 of its speed alone, and `pools=5` finished more than any policy that shares hosts. Filling one host no longer slows another (`batch-alone` ran at 0.88, against 0.68 on one machine), but that helps pools as much. Neither split held.
- **Keeping the clients' CPUs awake,** which steadies the one-machine cell, nearly tripled the tails and made every second lag. The likely cause is [the hypervisor's quota](stalls.md). So the hosts and clients got spare CPUs instead.
- **A mean over blocks is no calibration.** Two of 25 blocks had a p99 of a second. For the first run I kept the ten blocks whose clients lagged in at most a tenth of their seconds. The others took the median block, as the benchmark now does.
- **One replica of `shop` exited four times at its start,** on one host. Its log was not kept. These machines draw outgoing ports from the tasks' range, which every agent warned of, but that was not shown to be the cause.

## On one machine, with a scenario that was not tuned on

`orchard` for 60 s with seed 1, in release builds, one run each and in this order. The newer build is 856de38c. Shares are of the eight hosts' time, in %.

| | **856de38c** | `labels` | 39a60e16 | `pools=6` | `alone` |
|---|--:|--:|--:|--:|--:|
| Bad windows, of 189 | **38** | 107 | 2 | 2 | 0 |
| Finished CPU seconds | 210 | 339 | 216 | 206 | |
| With unfinished tasks' work | 361 | 473 | 438 | 249 | |
| Services | 36.1 | 35.8 | 34.2 | 31.2 | 27.6 |
| Batch work | 41.1 | 55.1 | 48.3 | 24.1 | 0 |
| Idle under a throttle | **10.0** | 0 | 4.3 | 0 | 0 |
| Idle with no task | 4.2 | 3.4 | 5.8 | 37.3 | 65.6 |
| Stolen | 1.5 | 0.8 | 0.2 | 0.1 | 0 |
| The proxy's CPU seconds | 66 | 46 | 58 | 44 | 38 |

The hosts had 1,440 CPU seconds, of which the services leave 1,040 when alone. So the newer build took 2.9 times the limit for its work, and 39a60e16 2.4 times.

[Alternated runs](orchard-alternated.md) later showed that stolen time can explain most of this gap, and that a smaller one is real.

## Release 0.6.0 on `foundry`

The product of 082facc4, on one 32-CPU AMD EPYC VM, with [the manual's command](../docs/harvest.md#a-cell-on-one-machine). Each column is one run of 120 s. The services leave 83% of the 24 CPUs when alone. Shares are of the hosts' time, in %.

| | **0.6.0** | **0.6.0** | 0.5.0 | 0.5.0 | `labels` | `labels` | `pools=4` | **0.6.0, noisy** | 0.5.0, noisy | **0.6.0 at 1.2 times** |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seed | 1 | 3 | 1 | 3 | 1 | 2 | 2 | 2 | 2 | 1 |
| The limit for its finished work, in s | 40 | 57 | 41 | 56 | 47 | 71 | 26 | 17 | 14 | 22 |
| **Taken ÷ limit** | **3.0** | **2.1** | 2.9 | 2.1 | 2.6 | 1.7 | 4.6 | **7.2** | 8.3 | **5.5** |
| Services | 21.6 | 20.8 | 20.3 | 19.1 | 20.5 | 20.0 | 18.4 | 22.3 | 21.9 | 19.7 |
| Batch work | 60.0 | 62.0 | 59.0 | 59.7 | 73.4 | 71.5 | 27.5 | 26.0 | 23.6 | 31.0 |
| Tailbound's processes | 3.3 | 3.3 | 3.0 | 2.9 | 0 | 0 | 0 | 3.8 | 3.7 | 3.1 |
| Waiting for the disk | 1.3 | 2.2 | 1.9 | 2.7 | 1.2 | 2.5 | 3.2 | 0.4 | 0.2 | 0.9 |
| Idle under a throttle | 6.4 | 5.1 | 2.4 | 1.8 | 0 | 0 | 0 | **41.2** | 43.2 | **39.6** |
| Idle with no task | 5.6 | 4.6 | 11.6 | 11.6 | 3.4 | 4.2 | 49.0 | 1.6 | 2.9 | 3.6 |
| Stolen | 0.2 | 0.0 | 0.1 | 0.0 | 0.1 | 0.0 | 0.0 | 5.3 | 5.2 | 0.0 |
| The proxy's cores | 1.3 | 1.3 | 1.2 | 1.1 | 0.9 | 0.9 | 0.8 | 1.3 | 1.2 | 1.2 |

Over all three seeds, half of 0.6.0's hosts had a task after 0.1 s, 90% after 2.3 s, and the last after 2.6 s. No policy finished its opening tasks within the run.

- **Twice the work of 0.5.0 is out of reach here.** With no throttle at all, `labels` finished only 1.14 times as much with seed 1.
- **Deleting rations moved idle time, and gained little.** Hosts are idle with no task for 6 to 7 points less, and under a throttle for 3 to 4 points more.
- **Throttles pay for lateness that they cannot end.** With 5% stolen, or at 1.2 times, they idle 40% of the hosts' time, and 40 to 62% of the windows are still bad.
- **Even `labels` takes about twice the limit.** A started task ran at 0.57 of its speed alone, and the run's end cut off a quarter of the work.
