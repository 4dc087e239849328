# A cell benchmark that can judge

## The problem

The cell benchmark bypassed the router, pinned `max_replicas` to `replicas`, and balanced its rivals at random. Routing and more replicas are the two strongest levers, so it could reward neither, and it had only weak rivals.
Its targets were fixed numbers of three to five times each service's p99. There were also two harvest benchmarks with two scorers, and `lab/placement` scored a planner with no rations, which is not the one that ships.

[The manual](../contributing/harvest-benchmarks.md) describes the benchmark that replaced all three. A model built it and made every run below, on 32-CPU AMD EPYC VMs with cgroup v1.

## What went

| Deleted; the last commit with it is a9bce498 | Why | What is lost |
|---|---|---|
| The one-host benchmark | Its jobs never ended, so it could not count finished work | Its rivals (Heracles, Koordinator, fixed caps), its shaped link and its synthetic scenarios. Nothing now measures harvest beside a bulk sender |
| `lab/placement` | It computed no rations | A quick diff of placement policy, and its test of bounds |
| `market`, `studio`, `wharf`, `village`, and intruders tied to a host | They had `harbor`'s services, and had been tuned on | |

`real-many` and `real-syncs` are now cells of one host. Their batch jobs end, and their programs differ a little, so their figures cannot be compared with older ones.

## Decisions

**Own p99 is measured in the rivals' set-up.** My first choice was the declared replicas, since a user would measure those. I expected more replicas to lower every tail. They lower those of the heavy services, and raise those of the light ones.
With twice the replicas, nearly every host of three CPUs has three busy Python or Node.js processes, and I believe that nginx then waits out a time slice. Against targets from the declared replicas, `alone` had 46 bad windows of 192.

| p99 in ms, no batch work, behind HAProxy | `shop` | `ledger` | `login` | `search` | `assets` |
|---|--:|--:|--:|--:|--:|
| Declared replicas, 45 s | 6.4 | 8.1 | 7.1 | 2.1 | 1.6 |
| The most replicas, 45 s | 10.5 | 10.0 | 8.3 | 3.5 | 4.1 |
| Another VM, 24 s: declared | 7.6 | 11.7 | 9.4 | 3.2 | 2.0 |
| The most | 8.1 | 9.6 | 7.7 | 4.4 | 3.8 |
| With the instrument's CPUs awake: declared | 5.3 | 8.1 | 6.5 | 2.1 | 1.3 |
| The most | 6.2 | 7.6 | 6.2 | 3.2 | 2.4 |
| The most, with more CPU weight for the light services | 6.0 | 7.2 | 6.0 | 2.7 | 2.1 |
| Six hosts of four CPUs: declared | 6.2 | 10.7 | 8.2 | 3.0 | 2.5 |
| The most | 5.5 | 6.4 | 5.6 | 2.9 | 2.2 |

Each row is one run. So the light services' targets are looser than their declared replicas would give, for every policy alike. Rivals' services now have equal weights. A rival that widens only its heavy services might do better still, and was not tried.
Against the first, tighter targets, Tailbound with no batch work had 0 bad windows of 192, and with batch work 6.

**The instrument's CPUs never sleep.** Under `labels` the clients lost 10.8% of their time and lagged in 17% of their seconds, against 0.3% and none under `alone`. That would void exactly the runs that fill the machine.
With a spinner at idle priority on those eight CPUs, `labels` had no lagged second. The cost is a constant load on the physical machine.

**Work with no services is measured, not modelled.** The old scorer timed each kind on every CPU at once, and ran a model of the queue. With 24 copies, NumPy took 1.85 s a unit and `dd` 5.3 s, which no mix of jobs is like, and tasks in separate pools ran at 1.18 times that "speed alone".
Now `batch-alone` runs each seed's queue. Jobs are sized by the measured unit, so no scenario holds a guess at it.

**No window is excused after a host's loss.** The old scorer left out 3 s. Routers and HAProxy now decide that time, so it is part of the result. `alone` loses a host too.

**Sixteen callers are sixteen gateways,** or sixteen HAProxies. A gateway chooses replicas with the router's code. Hosts' routers carry `shop`'s calls to its databases, and `orchard`'s calls over HTTP.

**A shared disk is one modelled device under separate file systems.** One shared file system would add a common journal, which separate hosts do not have.

## The baseline

[The manual](../docs/harvest.md#results) has the verdicts and the command. The product was that of a9bce498. Each seed was a command of its own, on one calibration. No run was void: the most stolen time was 0.5%, and the most lagged seconds 1.3%.
One earlier run was void, that of `labels` above, before the CPUs were kept awake.

| Mean p99 in ms, and ready replicas | `shop` | `ledger` | `login` | `search` | `assets` |
|---|--:|--:|--:|--:|--:|
| `own-tails` | 5.23, 8 | 6.22, 6 | 5.23, 8 | 2.45, 6 | 1.97, 4 |
| `alone` | 5.17 | 6.15 | 5.21 | 2.45 | 1.98 |
| `tailbound@2` | 7.41, 6.7 | 11.51, 5.7 | 6.46, 7.9 | 2.58, 4.2 | 2.27, 2.0 |
| `idle` | 48.11 | 15.38 | 9.71 | 4.81 | 3.28 |
| `labels` | 9.69 | 11.54 | 9.94 | 4.82 | 3.35 |
| `pools=5` | 16.23 | 22.32 | 34.66 | 8.93 | 3.15 |
| `pools=6` | 6.55 | 7.96 | 7.09 | 3.11 | 2.37 |

| Means of a run | Hosts busy | Tasks running | A started task's speed | Finished CPU seconds | Unfinished |
|---|--:|--:|--:|--:|--:|
| `batch-alone` | 92% | 24.3 | 0.68 | 983 | 223 |
| `idle` | 98% | 24.4 | 0.41 | 491 | 240 |
| `labels` | 98% | 24.4 | 0.38 | 458 | 224 |
| `pools=5` | 76% | 9.1 | 0.83 | 472 | 99 |
| `pools=6` | 58% | 6.1 | 0.87 | 305 | 101 |
| `tailbound@2` | 64% | 20.8 | 0.27 | 281 | 115 |

**The instrument holds.** `alone` repeats the calibration's tails within 2%, and had 3 bad windows of 1,033. The machine still drifts: at 1.2 times, `alone` had 3, 8 and 58 bad windows, and seed 3 was the worst for most policies.

**I expected `labels` to hold,** as it did against the old, looser targets. A full machine nearly doubles every p99, so at twice the p99 a fifth to a third of the windows are bad. A rival that leaves a CPU of each host free, or widens less, was not tried.

**This machine flatters separate pools.** With no services, a task runs at only 0.68 of its speed on an idle host, and in a small pool at 0.87, presumably because the hosts share caches, memory and physical cores. On separate machines, filling one host would not slow another.
So five-host pools finish as much on 9 CPUs as `idle` does on the whole cell. A goal of twice the work of six-host pools, 610, is above what even `idle` finishes here.

## Leads on where Tailbound loses batch work

These come from the runs' events and counters. None was tested by changing the product.

1. **It starts enough tasks, and then holds them back.** It ran 20.8 tasks against 24.4, but at 0.27 of their speed against 0.41, with a third of the CPUs idle. It lost only 1 CPU second a run to kills.
2. **Throttles are frequent, and do not save the service that syncs.** There were 174 in three runs, with 40 floors and 28 freezes of all of a host's batch work. Every floor and freeze that I sampled was for `ledger`. `ledger` still had 27% of its windows bad, against 29% under `labels`.
3. **Widening may spread that harm.** `ledger` grew from 3 replicas to 6, of 8 hosts, so its throttles can reach most of the cell. The writers were not kept waiting: `dbload` and `backup` harvested 0.39 and 0.61, near `idle`'s 0.43 and 0.57.
4. **The harmless kinds pay.** `compress`, `sort` and `matrix` harvested 0.33, 0.08 and 0.28, against `idle`'s 0.60, 0.36 and 0.81.
5. **Experiments are many and deep.** In seed 2, jobs were capped 42 times to see whether they harm a service, in one case to 0.01 cores. The three runs logged only 8 harms.
6. **Floors fire on very few requests,** such as 2 late of 36. Each replica of a widened service has few requests in a window.
7. **The start can be slow.** In seed 3, five of eight hosts got no task for 20 s, and that run finished least. In the other seeds every host had one within about 2 s. The cause was not traced; rations are the first suspect.
8. **Hedging seems to be what holds.** The three idempotent services had no bad window, `assets` with half the rivals' replicas. The two that cannot be hedged broke. They are also the two that wait for a disk, so these runs cannot separate the causes.
