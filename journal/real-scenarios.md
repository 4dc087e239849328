# Judging the search on real programs

**Decision.** Two designs of the search ran alternately on the same machines, beside 0.1.0 and static priority. [The estimator](estimator.md) was kept over
[paired trials](paired-trials.md), narrowly. A third of the scenarios were kept back from both designs, and from that choice.

## Making the scenarios fair

Two of the first scenarios missed their targets with no batch work, so they judged nothing.

| Fault | Mended by |
|---|---|
| A target such as `2x` was a multiple of the p99 over all requests. A promise is judged each second, and at the peak of a burst | It is a multiple of the p99 that nine seconds in ten stay within |
| The Node.js service saturated on slower VMs | A third of the work for each request |
| Tailbound gives tasks `LANG=C.UTF-8` and the rivals gave none. `sort` takes 1.6 times as long in it, so a controller that did nothing finished 0.72 to 0.83 of static priority's work | One locale for all. Earlier figures with `sort` understate Tailbound |
| Under static priority a stalled Python service started threads until the kernel killed it | More memory for real services |

**On shared VMs, harm through the CPU and caches is smaller than the noise.** We ran eight kinds of job beside two services, on two VMs each, for 14 s each. Apart from
buffered writers, none raised the median second's p99 on both. With no batch work it was 1.2 to 3.9 ms for one service, depending on the VM, and on one VM every job but the writer *lowered* it.
So there the CPU scenarios test whether a controller wastes work on trouble that is not its own. Only harm through the disk is dependable.

**On a steady machine of 32 cores it is real, but not local.** Six hosts of four cores each broke 20 to 30 windows of 30 under static priority, and 0 or 1 with one job
stopped. But services with no batch work did as badly as those with it, when the other hosts had some. So that machine runs one host, of 16 cores.

Fixed disk caps, for 30 s each, show what there is to win. The figures are bad windows, and work as a share of static priority's.

| | 20 MiB/s | 100 | 300 | None |
|---|---|---|---|---|
| `real-flushes` | 2, 0.68 | 2, 0.88 | 3, 1.01 | 11 |
| `real-commits` | 1, 0.55 | 8, 0.57 | 9, 0.65 | 30 |

## The choice

Each scenario had a VM of 8 vCPUs, with a host of four, for three rounds of 55 s. `real-wide` had the steady machine, for 40 s. The figures are each run's bad seconds, and the
mean work as a share of static priority's. The builds were each design's state about ten minutes before 30dd7ab, and both changed afterwards.

| | Estimator | Paired trials | a6806c9 | Static priority |
|---|---|---|---|---|
| `real-flushes` | 4, 2, 2; 0.79 | 3, 2, 14; 0.42 | 3, 2, 1; 0.63 | 20, 28, 18 |
| `real-commits` | 1, 6, 6; 0.47 | 2, 3, 2; 0.45 | 1, 0, 1; 0.49 | 55, and two runs failed |
| `real-exports` | 0, 0, 0; 0.96 | 3, 1, 0; 0.74 | 0, 1, 0; 0.47 | 8, 2, 0 |
| `real-orders` | 1, 1, 1; most | 7, 1, 24 | 4, 6, 40; least | All three failed |
| `real-bursts` | 6, 1, 6; 0.87 | 34, 1, 7; 0.86 | 5, 12, 5; 0.88 | 1, 2, 7 |
| `real-lookups` | 19, 24, 37; 0.54 | 10, 26, 26; 0.62 | 35, 31, 30; 0.43 | 18, 20, 6 |
| `real-stream` | 0, 0, 0; 1.00 | 0, 0, 0; 1.01 | 0, 0, 0; 0.96 | 0, 1, 0 |
| `real-roomy` | 0, 0, 0; 0.94 | 0, 0, 0; 1.01 | 2, 0, 0; 1.12 | 1, 0, 0 |
| `real-wide` | 10, 16, 14; 0.38 | 10, 13, 8; 0.52 | Void | 40, 40 |
| All, of the two designs | 157; 0.74 | 197; 0.70 | | |

- **The noise is large.** Static priority's own work in `real-roomy` was 0.85 to 1.22 of its mean, and any single bad run may be the VM's doing.
- **The estimator won where the disk is the cause,** and is under 1,000 lines, against about 1,400.
- **Paired trials won on the CPU:** in `real-wide`, and on a cell, where it finished 9% more with a tenth of the kills.
- **0.1.0 was void in `real-wide`,** since that machine lacked `nft` and no job started. Those runs had 7, 6 and 6 bad seconds, and one with no cluster had 1. So running
  under a cluster, whose server shares the client's CPU, itself costs a service this tight several windows.

The estimator before its rewrite (8ff8200) had one run of 45 s on each VM. It gave the writers of `real-commits`, `real-exports` and `real-orders` next to nothing, and
broke 16 windows of `real-orders`, where 0.1.0 broke 4.

## The measured build

f18a4a8, once. No run was repeated or left out. [The manual](harvest-before-rations.md#on-a-few-hosts) has the main tables. Each kept-back scenario had a VM of six vCPUs and seeds 71 to 73. Beforehand
each but `wide` had been run once under static priority and once alone, to check that it was fair, and never under Tailbound.

| `real-kept-` | Target | f18a4a8: work in each run | a6806c9 | 6a8d3c5: bad seconds; work | f18a4a8 for 600 s: bad windows of 1,000 requests |
|---|--:|---|---|---|--:|
| `tight` | 9.6 ms | 0.75, 0.87, 0.89 | 0.95, 1.01, 1.01 | 2, 12, 7; 1.10, 1.01, 1.07 | 19 of 156 |
| `syncs` | 12.1 ms | 0.49, 0.48, 0.50 | 0.53, 0.50, 0.48 | 3, 2, 4; 0.53, 0.51, 0.48 | 3 of 243 |
| `flushes` | 4.2 ms | 0.16, 0.46, 0.48 | 0.13, 0.27, 0.40 | 7, 25, 6; 0.33, 0.01, 0.08 | 12 of 180 |
| `stream` | 8.1 and 24 ms | 0.60, 0.65, 0.68 | 0.45, 0.50, 0.54 | 4, 7, 11; 0.35, 0.47, 0.39 | 7 of 150 for SQLite, 0 of 391 for Node.js |
| `roomy` | 11 to 33 ms | 1.06, 0.95, 0.94 | 0.83, 1.01, 0.97 | 1, 0, 0; 0.83, 1.04, 1.00 | 1 of 440 |
| `wide`, on the steady machine, with seeds 90 to 92 | 3.6 and 2.2 ms | 0.13, 0.30, 0.39 | 0.07, 0.76, 0.70 | 48, 41, 61; 0.83, 0.92, 1.01 | Not run |

Over the first five, the bad seconds were 65 for f18a4a8, 78 for a6806c9, 91 for 6a8d3c5, 502 for static priority and 29 with no batch work. The mean work was 0.66, 0.64 and 0.61.
A third of a6806c9's are one run of `roomy`, and without that scenario it has fewer, 52 against 64. Over 600 s only `roomy` clearly holds, and `syncs` is at the limit.
With `wide`, which no build held, the totals are 122, 127 and 241, and the work 0.60, 0.62 and 0.67. There f18a4a8 held back `sort` as well as the filler, where a6806c9 twice let it run.
We did not sweep fixed caps for these, and the long runs had no run alone beside them.

**The judge flatters the search again.** There it has a quarter of 0.1.0's bad windows. On real programs it trades windows for work beside a service that syncs, in these scenarios and in the suite's `fsync`.
It tries a culprit again after each term, which a6806c9 did not, and we guess that is the cost. No trace was read to confirm it.

- **`real-many`,** on the steady machine, in three alternating runs of 45 s: 0, 1 and 0 bad windows of 675, against 3, 0 and 0 for static priority, and 0.87, 0.88 and 0.97 of its work. All five jobs lost alike.
  How much of that is the search, and how much the agent's and the exporters' own CPU, is not known.
- **The suite** ran on VMs of four vCPUs with seed 17, and with 45 s alone before, amid and after the policies. `spike` had 1,560 s, so one spike of each job was scored: 5 bad windows of 426.
  Runs were short for want of machine time, and a job's first seconds weigh more in them. `cpu` was left out after we saw it: its VM lost up to 1.3 cores to other tenants. Tailbound harvested 0.10 and 0.76 there with
  86% bad windows, and `floor` held with 1.00.
- **Reaction times.** A first alarm is as quick as in 0.1.0. Repeated ones take up to 2.3 s, where 0.1.0 took at most 0.4 s, so the aim of keeping its times is missed. By the code, mild alarms are skipped once the credit for freezes is spent.
- **The shared lock:** 3, 3 and 4 bad seconds, against 4, 3 and 4 with no scheduler. `why` named the lock each time.
