# Harvest before rations

These runs came before batch work was [placed by the budget](placing-by-budget.md).

## On a few hosts

The figures are for [the measured build](../docs/performance.md#the-measured-build), which did not have the curb, unless they say otherwise. A harmful job that cannot move gets almost nothing done, so expect the least from a single host.

### Beside the rivals

Harvest, in brackets where a promise broke. The policies ran one after another on the same machines, Tailbound first and last, for 120 s each on one host and 180 s on a fleet.
There was one seed, so differences under 0.1 are noise.

| Scenario | Tailbound | `caps` | `floor` | `koordinator` | `heracles` | `static` | `kubernetes` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cache` | 0.89 | 0.91 | 1.00 | 0.97 | 0.94 | 0.97 | 1.00 |
| `fsync` | (0.47) | 0.50 | (0.55) | (0.96) | (0.00) | (1.00) | (0.99) |
| `network` | 0.87 | 0.89 | 0.88 | 0.88 | 0.80 | 0.88 | (0.83) |
| `warmup` | 1.00 | 0.99 | 1.00 | 1.00 | 0.95 | (1.00) | (0.99) |
| `dependency` | 0.88 | 0.92 | 0.92 | 0.97 | 0.00 | 0.95 | (0.91) |
| `crowded` | 0.70 | (0.94) | (0.68) | (0.96) | 0.00 | (1.00) | (0.85) |
| `fleet` | 0.85 | (0.82) | (0.68) | (0.93) | 0.09 | (0.87) | (0.97) |
| `fleet-day` | (0.85) | (0.86) | (0.87) | (0.90) | 0.45 | (0.93) | (0.92) |
| Mean score | **0.65** | 0.53 | 0.48 | 0.48 | 0.40 | 0.35 | 0.13 |

- **Tailbound broke three promises, all of services that sync:** 3.1% of windows were bad in `fsync`, 2.8% in `fleet-day`, and 1.2% in `spike`, which it ran alone and where it harvested 0.91.
  With no batch work they had 0, 0.7% and 0. 0.1.0 [held all three](measurements-of-0.1.0.md#harvest), in longer runs on another day.
- **`cache`, `crowded` and `fleet` were easy to hold,** since 4 to 8% of their windows were bad with no batch work.
- **`cpu` is left out,** since its VM broke 89% of windows with no batch work. Counting it, Tailbound scores 0.58 and the best rival 0.53. `sizing` was not run.

### With the curb

On [the judge](../contributing/lab.md#the-judge), over 392 modelled hosts that nothing was tuned on (`--kept-back --seed 401` to `404`). This section's figures are from the build that added the curb.

| | Promises held | Extra bad windows | Harvest | Beside harmless jobs |
|---|--:|--:|--:|--:|
| With the curb | 359 (92%) | 0.40% | 0.746 | 0.88 |
| Without | 305 (78%) | 1.04% | 0.776 | 0.91 |

The worst single case keeps 0.46 of the harvest that it had: harmless jobs beside a service with trouble of its own.

On real processes there is only one short run of each, on four CPUs of a busy shared machine, with seed 301:

| Scenario | Seconds | Harvest with the curb | Without | Bad windows with it, without it, and with no batch work |
|---|--:|--:|--:|---|
| `cache` | 75 | (0.81) | (0.84) | 26 and 19 of 75; 8 of 30 |
| `dependency` | 55 | 0.80 | 0.81 | None |
| `real-kept-roomy` | 55 | 1.00 | 1.00 | None |
| `fsync` | 55 | 0.45 | Not run | 1 of 36; not run; 1 of 12 |

A run of `fsync` for 600 s on that machine could not be judged: 17% of its windows were bad, and 49% with no batch work.

**It has not been shown on real programs that the curb holds the promises that broke** in the tables above and below.

### Real programs

Python and Node.js services beside `dd`, `tar`, `sort` and the like. Nothing was tuned on the `real-kept-*` scenarios. Each policy ran three times, alternately, for 60 s on a host
of four cores. A cell gives each run's bad 1 s windows, and then the mean work as a share of static priority's.

| `real-kept-` | Target, times its own p99 | Tailbound | 0.1.0 | `static` | No batch work | Tailbound for 600 s |
|---|--:|---|---|---|---|--:|
| `tight`: bursts, beside a buffered writer | 1.3 | 9, 4, 3; 0.84 | 7, 8, 5; 0.99 | 11, 12, 8 | 0, 0, 0 | 10% bad |
| `syncs`: a commit for each request | 3 | 4, 1, 3; 0.49 | 2, 1, 7; 0.50 | 60, 60, 60 | 3, 0, 0 | 0.5% |
| `flushes`: the same, beside rare bursts of writes | 2.5 | 9, 14, 4; 0.37 | 3, 14, 2; 0.27 | 38, 58, 49 | 1, 23, 2 | 6.8% |
| `stream`: two services, and short jobs under new names | 5 | 7, 3, 3; 0.64 | 3, 0, 0; 0.50 | 44, 60, 42 | 0, 0, 0 | 2.8% |
| `roomy`: three services, for which idle priority is enough | 6 to 10 | 0, 0, 1; 0.98 | 26, 0, 0; 0.94 | 0, 0, 0 | 0, 0, 0 | 0.1% |
| `wide`: two services under bursts, on 16 cores, beside a memory filler; 40 s | 1.5 and 2 | 20, 19, 18; 0.27 | 21, 14, 14; 0.51 | 66, 63 | 1 | Not run |

- **It is about level with 0.1.0,** with more work beside some writers, and less beside a tight service that computes. The goals of half its bad windows, and of nine cases in ten held, are **missed**.
- **Where idle priority is enough,** the goal is 0.95 of its work. `roomy` meets that. `real-many`, with 15 services on 16 cores, **misses** it at 0.91 (0.87 to 0.97).

```sh
tailbound lab bench run real-kept-syncs --cpus 1-5 --seconds 60 --policy tailbound,old=/opt/old/tailbound,static
tailbound lab bench trace target/bench    # each second's requests and work, as CSV
```

A service's own p99 is the one that nine seconds in ten stay within when it runs alone. [The journal](real-scenarios.md) has the method and every run.

### With prevention

One build ran with prevention off and on, alternately, three times for 30 s, on four vCPUs of an AMD EPYC. A cell gives each run's bad 1 s windows, then the harmful job's work and
the harmless job's mean work as shares of one run under static priority. The first row has paced writeback alone.

| Service and job | Disk | Target | Off | On | No batch work |
|---|---|--:|---|---|--:|
| SQLite, and `dd` that syncs | Modelled | 17.5 ms | 2, 2, 9; 0 to 12%; 0.80 | 1, 0, 2; 24 to 42%; 0.93 | 0 |
| SQLite, and `tar` that syncs | Modelled | 12.4 ms | 3, 5, 4; 2 to 7%; 0.86 | 1, 1, 3; 14 to 23%; 0.96 | 0 |
| `real-kept-syncs` | Virtual, with `discard` | 3.9 ms | 1, 1, 7; 0 to 1%; 0.93 | **4, 11, 4**; 1 to 2%; 0.84 | 0 |
| `real-bursts`: Node.js, and a memory filler | | 1.3 ms | 0, 4, 8; 56 to 119%; 0.96 | **9, 10, 0**; 55 to 92%; 0.89 | 2 |

[Prevention](../docs/protection.md#disks-and-ports) helps in the first two rows, and the last two are worse with it. No row holds its promise either way.
[The journal](prevention.md) has the method, and runs on a cell, where it made no difference.

## On a cell

These are of [the measured build](../docs/performance.md#the-measured-build), which did not have the curb, on VMs of two vCPUs that were dealt to the policies at random. They share physical machines with other
tenants, differ in speed by a factor of two or more, and carry their traffic through tunnels on their own CPUs. No result was wrong.
[The journal](cell-benchmark.md#the-second-round) lists every run.

**Tailbound finishes about as much as static priority with labels, and no policy held every promise, so all score 0.** Bold marks a broken promise.

**With a backlog:** one run of `studio` for 30 minutes, with all policies at the same time. At the peak, a tenth of the hosts (in the rivals, a twelfth) were cut off
for 210 s, and with them Tailbound's leader and a relay. Later, five of Tailbound's hosts lost three quarters of their CPU time for 45 s. No part was void, and the parts were not swapped.

| Policy | Hosts | Harvest | All kinds together | Busy | Lost to kills | Bad windows: front end | SQLite | Computing | Cache-bound | nginx |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `alone` | 12 | | | 24% | | 1.9% | 0.7% | 6.3% | 0% | 2.0% |
| Tailbound | 108 | 0.78 | 0.71 | 90% | 0.9% | **17.7%** | **7.6%** | **15.6%** | **8.7%** | **9.7%** |
| `labels` | 12 | 0.76 | 0.73 | 91% | 0 | **17.4%** | **2.4%** | **41.8%** | **10.4%** | **15.7%** |
| `static` | 12 | 0.72 | 0.68 | 91% | 0 | **17.4%** | **3.1%** | **11.5%** | **15.4%** | **6.8%** |

**At two thirds load:** three runs of `market` for 240 s, on 24 hosts for each policy, which took turns on three sets of machines. Two of the nine parts were void, one of
Tailbound and one of `static`, since their clients' time was stolen. They are counted here, or the policies would be compared on different jobs. `alone` ran for 150 s, on other machines.

| Policy | Harmless tasks' time over their time alone | In each run | Lost to kills | Bad windows: front end | SQLite | Computing | Cache-bound | nginx |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `alone` | | | | 2.5% | 0% | 0% | 1.3% | 0% |
| Tailbound | 1.89 | 1.67, 1.74, 2.23 | 0.6% | **8.4%** | **8.8%** | **7.5%** | **4.4%** | **4.9%** |
| `static` | 1.85 | 1.52, 1.76, 2.23 | 0 | **17.1%** | **13.7%** | **9.0%** | **13.5%** | **10.1%** |
| `labels` | 1.74 | 1.68, 1.64, 1.88 | 0 | **17.9%** | **9.8%** | **10.0%** | **16.3%** | **5.8%** |

| Goal | Measured |
|---|---|
| Under 3% of batch work lost to kills | Met: 0.2 to 1.1% |
| At two thirds load, harmless tasks take at most 1.05 times as long as under `static` | 1.02 over the three runs, **with no margin**: 1.10 in the only run with no void part, and 1.09 times `labels` |
| No more bad windows than `labels`, without labels | Met at two thirds load, in all five services. **Missed with a backlog** for SQLite, which had 5 to 11% in every block |
| A job that hurts a dependency is named within 5 s | See [dependencies](dependencies.md#how-well-it-works) |
| A dead host's endpoints go within 3 s | Met: all 21 left their clients in 1.6 to 2.0 s, with the leader cut off too. Replacements served after 17 to 18 s |
| A service of three or more replicas holds from then on | **Not shown**, since none held before. Most were back to their earlier lateness at once. One that lost four replicas of five was down until they were replaced |
| A slow host's replica is replaced within 30 s | **Missed** for 5 of 11. Six took 15 to 25 s, and two 35 and 36 s. Three were still there after 45 s |
| Every promise held, with a harvest of 0.9 and twice the best rival's | **Missed** |
| 1,000 machines | **Not reached.** `village` ran with a backlog on 196 one-core hosts for 120 s, with no rival or fault. They were 98% busy, finished 1,806 tasks and restarted none. None of 388 windows was bad |

On small shared VMs, a host that is full of batch work costs its services windows under any policy, mostly [where it cannot see](stalls.md).
That build capped only what it could show to do harm, and so did not prevent that. The curb has not been run on a cell. Give a promise that must hold there hosts of its own.
