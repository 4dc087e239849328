# Meeting a new job at low speed

## The problem

A promise may have one point more bad windows than without batch work: 4 to 6 in ten minutes. A writer that starts at full
speed makes every request of a syncing service late for the 100 to 200 ms until the cut, which breaks a window. Three
writers and two hosts use up the allowance before anything else has gone wrong.

We had ruled out capping newcomers because a host does not know its disk's speed. It need not: a cap can start at an absolute
rate and double until the job stops pressing on it.

## Options

| Option | Result |
|---|---|
| Cap only after the first culprit | One or two bad windows for each host's first writer |
| Slow start beside any service that touches the disk | Not built. A service that writes an access log would slow every writer. A sync writes a page or more for each request and a log line far less, so the test is 1 kB a request |
| Slow start until a tail passes 80%, then one step back (3dc7e03) | `fsync`, four runs of 120 s: 3, 1, 0 and 0 bad seconds |
| **Until 65%, or a steep rise, then three steps back** (4781314) | See [the benchmark](../docs/harvest.md) |
| Slow start for CPU and caches too | Not by default. It would tax every job beside every service, and a program's first second says little about its later use of the cache. See [below](#a-stream-of-cache-culprits) |

80% was meant to give a job with a clean record the same limit as one that starts at full speed. But on a real disk the tail does
not follow the rate. It jumps to the length of one burst as soon as bursts fill 1% of the time, and stays there: 3.5 to 4.6 ms
from 60 to 170 MB/s, against a target of 5. One step back was still on that plateau. Those rates are 1 to 4% of the writer's
speed, so going further back costs about a hundredth of its work.

The price is a band of writers that would take a tail to between 65% and 80% of its target at full speed. They are now capped
and moved, where before they were left alone.

A harmless writer loses about 4 s, once for each host, since later jobs start at the rate that has passed.

## What it does not stop

On cgroup v1 the kernel does not cap buffered writes, and a job can dirty and flush 32 MB within one tick. In two `fleet` runs
the buffered writer was frozen within 3 s, and broke one window in one of them.

A cap cannot split a write. Beside a SQLite service, `dd` with 16 MB blocks still made 12 of 91 seconds bad at 16 to 31 MB/s, where
the older design had frozen it at its first alarm and had 3 in 240. The slow start made that case worse, in two ways: it went
on rising while the floor hid the harm, and it left the writer running. Now two bad windows end a trial, and a writer that is held
to 2% or less is frozen if its victim has two more (285558c).

## A stream of cache culprits

The benchmark's jobs all arrive at once and never end, so each culprit costs one window. A real queue brings new jobs all the time. On the modelled
host we started a job every few seconds for 20 minutes, three running at a time, and every harmful one broke a window as it came. Each cell is the share
of bad windows and the share of their work that the harmless jobs kept, as the mean of three seeds.

| Requests a second | A job every | Harmful, and its slowdown | No slow start | After two culprits | **After three** |
|--:|--:|---|---|---|---|
| 2,000 | 30 s | 1 in 3, 7 times | 1.3%, 1.00 | 0.5%, 0.99 | 0.5%, 0.99 |
| 2,000 | 10 s | 1 in 3, 7 times | 3.3%, 0.97 | 0.6%, 0.97 | 0.6%, 0.97 |
| 2,000 | 10 s | 1 in 3, 21 times | 3.4%, 0.95 | 0.2%, 0.96 | 0.3%, 0.95 |
| 2,000 | 10 s | 1 in 30, 7 times | 0.4%, 1.00 | 0.2%, 0.98 | 0.3%, 0.98 |
| 2,000 | 3 s | 1 in 3, 7 times | 11.1%, 0.84 | 0.4%, 0.90 | 0.5%, 0.89 |
| 2,000 | 1 s | 1 in 10, 7 times | 10.0%, 0.92 | 10.0%, 0.92 | 10.0%, 0.92 |
| 200 | 10 s | 1 in 3, 7 times | 11.9%, 0.91 | 1.8%, 0.91 | 1.4%, 0.90 |
| 100 | 10 s | 1 in 3, 21 times | 33.6%, 0.77 | 5.6%, 0.71 | 2.5%, 0.72 |
| 40 | 10 s | 1 in 3, 7 times | 0%, 0.75 | 0%, 0.69 | 0%, 0.61 |
| 40 | 3 s | 1 in 10, 21 times | 8.3%, 0.89 | 2.1%, 0.18 | 4.2%, 0.26 |

We expected to pay in harvest. Beside a busy service the slow start is free, since it replaces the freezes that each alarm brought on everyone.

The first version had two faults. It started every job at an eighth of a culprit's cores, which was already too much for the strongest, and gave 9.6% in
the third row. It now starts at half of what the last culprits were held to. And it compared a newcomer's steps with the service alone, although a capped culprit
was still running, so harmless jobs were convicted and kept 0.74 in the second row. The comparison is now with the 2 s before the trial.

Writers had the same fault. In a stream of them beside a syncing service, the harmless ones kept 0.16 of their work. Comparing with the time just before gave them 0.87, but
then a harmful writer seemed to change nothing either, took a step of four, and broke 2.1% of windows. So blame is judged against the time just before, and the size of
a disk step against the service alone: 0.79, with no bad window.

Three cases stay bad. Jobs that live for 3 s leave before any verdict. A quiet service's windows are long, so the three culprits that teach the host are already over 1% of
20 minutes. And beside a quiet service, trials take longer than the gap between jobs, so most jobs wait at their first step. This has not been run on a real host,
since our machines show [little cache interference](benchmark.md#finding-interference-that-is-real).

## A slow start for every job

**Not adopted.** With [the feedback loop](budget-loop.md), which started every job slowly, a run's first second was bad in 1 run of 15, against 6 without. So we tried that idea alone, in commit f38749f6.

A new job got a CPU quota before its first task started: 0.4 cores for each time that the service's tail could double within its target, and at least 0.4. After each good sample the quota rose to between 1.2 and 3.5 times
what the job had used, and it was lifted once the job no longer filled it. This cost experiments none of their credit. Disks and links kept the steps that they already had.

Old and new ran in the order old, new, new, old and so on, on four vCPUs of a 32-CPU AMD EPYC VM, with six scenarios side by side (commit 6c0b319a, `tmpbench/r.sh`). A run lasted 15 s, or 10 s in the last row.
Work is each job's total with the slow start, as a share of its total without. The harmful job comes first.

| Scenario | Runs of each | Bad first seconds: old, new | Bad 1 s windows, old | New | Work |
|---|--:|---|---|---|---|
| `real-kept-flushes` | 5 | 0, 0 | 1, 1, 0, 1, 0 | 1, 1, 0, 0, 1 | 1.40, 0.99 |
| SQLite beside `tar`, on the modelled disk | 5 | 0, 0 | 0, 1, 1, 1, 3 | 0, 2, 0, 2, 1 | 1.08, 0.96 |
| `real-kept-tight` | 5 | 1, 0 | 4, 2, 3, 2, 4 | 4, 2, 5, 3, 4 | 0.99, 0.85 |
| `real-bursts` | 5 | 0, 4 | 0, 10, 4, 0, 1 | 8, 10, 4, 2, 9 | 0.81, 0.79 |
| `real-kept-roomy`, all harmless | 3 | 0, 0 | 0, 0, 0 | 0, 0, 0 | 0.88, 0.91, 0.91 |
| A stream of two-core jobs of 0.8 s, and one job of 0.1 s tasks, all harmless | 3 | 0, 0 | 0, 0, 0 | 0, 0, 0 | 0.70, 0.89 |
| All | 26 | 1, 4 | 39 | 59 | |

- **There was little to win.** The old controller's first second was bad in 1 run of 26, so the earlier 6 of 15 did not repeat.
- **It did harm in `real-bursts`,** whose target was 1.2 ms. Of the runs' first three seconds, 12 of 15 were bad, against 3. That fits the earlier finding that [a quota can be worse than no limit](budget-loop.md#which-limit-helps), but we did not trace it.
- **Harmless jobs lost about 1.5 s each** in `real-kept-roomy`, and brief jobs 30% of their rate. In those two cases no new run reached any old one. The other differences in work are within the spread of the runs.

The judge showed no gain either. With a first step of 0.1, 0.2, 0.4 and 0.8 cores it held 176, 176, 175 and 176 of the 196 tuning cases, against 177. On the kept-back cases of seeds 903 to 907 it held 443 of 490 with the steps and without.
Seven of the controller's tests failed with it, and were not looked into.

A slow start by whole CPUs, with no quota, is untried.
