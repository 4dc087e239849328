# Where a full cell's batch work went

## The problem

On `harbor`, Tailbound finished 57% of idle priority's work with a third of the CPUs idle, and its throttles did not save `ledger`, the service that syncs ([the baseline](fair-cell-benchmark.md)).

A model switched each mechanism off in turn, on 32-CPU AMD EPYC VMs with cgroup v1. **Every row below is one short run of one seed,** so only large differences count.
*Work* includes the units of unfinished tasks, because short runs cut many off. The switches were not kept.

## Where the hosts' CPU time went

064f6d78, 54 s, seed 1. The rest, 5 to 7%, is the agents and the kernel. Every host had a task within 4 s, so slow starts cost nothing here.

| Build | Services | Batch | Idle: floor | Idle: cap or freeze | Idle: under 3 tasks | Idle: disk or pacing | Work | Finished | Bad of 232 | `ledger`'s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| As it was | 35% | 30% | 11% | 9% | 8% | 1% | 332 | 215 | 11 | 7 |
| No rations | 37% | 39% | 7% | 3% | 5% | 2% | 493 | 255 | 9 | 6 |
| And no search or curb | 37% | 41% | 6% | 0 | 8% | 3% | 538 | 306 | 7 | 7 |
| And no pacing or floor | 39% | 43% | 0 | 0 | 11% | 2% | 555 | 267 | 12 | 10 |

With no limit at all the cell does 1.7 times the work, so twice is beyond what this machine gives in such a run: the services take 39% of the CPUs, and batch work runs slower on a full machine.

## Rations are deleted

They cost a third of the work, and saved no window. With them went the servers' budgets of bad windows and the programs' learned weights; 064f6d78 is the last commit with them, and [placing-by-budget.md](placing-by-budget.md) has their design.
They were built when the benchmark had no router and could not widen a service. A service that no router calls now has only its host's throttles. That case was not measured again.

## What made `ledger` late

With every limit off, knobs took turns of 3 s within a run. Each cell is the median of seven seconds' p99s in ms, and then the CPU time of a request in ms.

| Turn | `shop` | `ledger` | `login` |
|---|--:|--:|--:|
| Own p99 | 6.2 | 7.4 | 6.5 |
| Full cell | 8.5, 1.8 | 12.9, 2.5 | 7.7, 2.8 |
| All batch work frozen | 6.0, 1.4 | **15.1**, 1.9 | 5.5, 2.2 |
| Frozen on every other host | 7.2, 1.5 | 13.3, 1.9 | 6.5, 2.1 |
| Writers frozen | 8.2, 1.9 | 13.7, 2.6 | 7.5, 2.8 |
| Writers paced | 8.6, 1.7 | 11.9, 2.4 | 8.1, 2.6 |
| Full cell, another run | 8.1, 1.8 | 13.4, 2.2 | 7.1, 2.7 |
| Services' time slice 50 ms | 7.8, 1.8 | 14.2, 2.4 | 7.6, 2.7 |
| Services' time slice 0.3 ms | 8.2, 1.6 | 11.7, 2.1 | 8.1, 2.3 |
| Batch work's time slice 0.1 ms | 7.8, 1.9 | 17.8, 2.2 | 7.5, 2.3 |
| Batch work on two of three CPUs | 6.9, 1.6 | 14.2, 2.1 | 6.5, 2.4 |

I expected the run queue, and then the file system's journal. Both guesses were wrong. A full cell adds about 30% to a request's CPU time, and no scheduler knob did anything clear.
But `ledger` was as late with all batch work frozen. I then blamed widening, also wrongly: with no batch tasks, a widened `ledger` had no late request in 26,000.

**The agent was the cause.** On a host with both a service and a batch task, it read `/proc/locks` four times a second, to find jobs that share a lock with a service.
That read takes the kernel's `file_rwsem` for writing, so every `fcntl` lock on the machine waits, for up to 9 ms in a local test. SQLite takes several for each commit.
The benchmark's eight agents share one kernel, so a real host had an eighth as many stalls.

The agent now reads the list only if a job holds a lock on a file that a service has open, which descriptors show without stopping anybody.
These runs had no rations, and widened services for batch work. They lasted 42 s, on a faster VM, where `ledger`'s target was 12.4 ms.

| `/proc/locks` | `ledger`'s p99 | Its late requests | Its bad windows | All bad, of 181 | Floor on | Work | Finished |
|---|--:|--:|--:|--:|--:|--:|--:|
| Always read | 15.1 ms | 1.97% | 15 | 18 | 41% | 275 | 112 |
| Read when needed | 10.5 ms | 0.38% | 3 | 16 | 11% | 329 | 189 |

The second run still does not hold. Its bad seconds were 2 to 4, when the added replicas all started, and 14 and 32, which hit four or five services at once. Those two were not traced.

## What stays

- **The search and the curb** left 3 to 6% of the CPUs idle, and saved no window of `harbor`. They stay because they are all that a service with no router has. Waking them only when a routed service is late as a whole was not tried.
- **The floor** leaves batch work about 40% where the promise allows 50%, so a shallower one could gain under 1% of the CPUs. Fewer false breaches gain more.
- **`real-many` has no valid figure.** Other tenants took 10 to 19% of the machine, calibration included. In that void run Tailbound throttled nothing, and left 13% idle with 14 tasks on 16 CPUs.

## Harm from another host: built, and not shipped

Commit ecb00b1e has a *shield*. When a service that waits for the disk is late while batch work writes elsewhere, the leader's beacon has every host pace its writers for 15 s.
If the service recovers, and is late again once the shield is lifted, the shield returns for 5 and then 20 minutes. In a seeded model that leaves under 1% of seconds bad.

| `harbor --shared-disk`, 48 s, seed 2 | Bad of 207 | `ledger`'s p99 | Its late requests | Floor on | Work |
|---|--:|--:|--:|--:|--:|
| No shield | 37 | 454 ms | 11.6% | 59% | 70 |
| Shield, which stood for 28% of the time | 37 | 15 ms | 1.9% | 57% | 96 |

It ended no bad windows: they went on under the shield, so it was not renewed. The lower p99 cannot be put down to it, since in that run writers landed on `ledger`'s hosts, which froze them.
Pacing is probably too weak here. The kernel writes a 2 MB folio whole, which takes 5 ms of this disk, and four hosts do so at once.
The next thing to try is the same trial with heavy writers frozen. Any trial also costs about 5 bad seconds each time that it is lifted, which a run of five minutes cannot afford.
