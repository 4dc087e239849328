# One feedback loop on the host

**Decision.** The search, the curb and the reprieve stay. One loop was built to replace them, in commit 87f8c976. On real programs it broke about as many windows, and kept less batch work.
Separate CPUs were deleted.

## The problem

The controller held 3 of 9 runs on workloads that it had not seen, and broke three promises on [the one-machine cell](prevention.md#what-the-cell-still-loses). It looks for one culprit, and learns each harm from bad windows.
The guess was that one loop, which steers on slack and expects harm from all jobs together, would do better in half the code.

## Which limit helps

With the search and the floor off, each host of `harbor` drew a limit for all its batch work every 1.5 s. In every ninth turn all hosts froze. This is one run of 150 s on a 32-CPU AMD EPYC VM (commit 66ea392b).
A cell is the median turn's p99 as a share of the target, over 16 to 62 turns.

| The service's own host | ledger | login | search | shop | assets |
|---|--:|--:|--:|--:|--:|
| Frozen, and so are all others | 0.44 | 0.35 | 0.39 | 0.29 | 0.30 |
| Frozen | 0.89 | 0.60 | 0.55 | 0.42 | 0.43 |
| A quota of one core | 0.85 | 0.80 | 0.66 | 0.42 | 0.49 |
| On one CPU of three | 0.91 | 0.56 | 0.50 | 0.38 | 0.41 |
| The same, with services kept off that CPU | 0.79 | 0.81 | 0.77 | 0.54 | 0.53 |
| Free | 0.91 | 0.52 | 0.50 | 0.40 | 0.33 |

- **No limit on one host helps while the others run.** The hosts share a machine. So no host controller could have held this cell, and the guess that one cap for each host would was wrong.
- **A quota was worse than no limit** for three services. The likely cause is that idle virtual CPUs wake slowly.
- **Separate CPUs were the worst choice** for four services of five, and no better than a free job in `real-bursts` or `real-mixed`. They helped in `real-kept-tight` (0.70 against 1.24), but no more than a quota (0.74).

## The loop

| Step | What it did |
|---|---|
| Budget | Counted pooled bad windows, or took the leader's count. The less was left, the further under the target it kept the tail |
| Estimator | A Kalman filter gave what each job's use of each resource adds to the logarithm of latency, with a part common to all jobs. Bayes' rule shared out stalls, which do not show between times |
| Allocator | Filled the slack, holding back first the job that does the most harm at full speed. Jobs in doubt sat out turns at random. Every new job started slowly |
| Enforcer | The same meters as before. An alarm still paused all batch work |

It came to 1,691 lines, 26 tunables and 36 named constants, where the old code has 1,854, 34 and 33. So it missed half the lines too.

## Real programs

Old and new ran in turn, three times each, on four vCPUs of that VM. Five scenarios ran side by side, which adds noise. A cell gives each run's bad 1 s windows, and then each job's mean work as a share of one run under static priority.
The harmful job comes first. With no batch work there was no bad window, but for one in the second `real-kept-tight`.

| First build (46c64248) | Seconds | Old | New | Static |
|---|--:|---|---|--:|
| `real-kept-syncs`, on a disk with `discard` | 28 | 6, 1, 5; 0.04, 0.86 | 5, 5, 1; 0.07, 0.95 | 26 |
| SQLite beside `dd`, on the modelled disk | 28 | 4, 3, 1; 0.29, 1.03 | 3, 1, 0; 0.16, 0.96 | 28 |
| `real-kept-tight` | 28 | 5, 0, 1; 0.91, 0.89 | 5, 0, 0; 0.42, 0.29 | 12 |
| `real-bursts` | 40 | 27, 1, 0; 0.94, 1.00 | 0, 0, 0; 1.04, 1.28 | 18 |
| `real-mixed` | 40 | 3, 0, 0; 1.03 to 1.16 | 0, 0, 0; 1.09 to 1.31 | 1 |

That looked like a narrow win. But the first minutes were slow in several scenarios at once, and they fell on static priority and the old controller. A second series, in the order old, new, new, old, old, new, had a quiet machine:

| Last build (0fb51222) | Seconds | Old | New | Static |
|---|--:|---|---|--:|
| `real-kept-flushes`, on a disk with `discard` | 40 | 13, 14, 14; 0.07, 0.08 | 11, 11, 21; 0.04, 0.02 | 30 |
| SQLite beside `tar`, on the modelled disk | 40 | 1, 2, 3; 0.24, 0.83 | 1, 2, 1; 0.16, 0.88 | 38 |
| `real-kept-tight` | 40 | 5, 9, 9; 0.68, 0.68 | 12, 4, 11; 0.36, 0.18 | 18 |
| `real-kept-stream`, on the modelled disk | 40 | 1, 4, 5; 0, 0.40, 0.62 | 4, 3, 3; 0, 0.30, 0.45 | 40 |
| `real-kept-roomy` | 40 | 0, 0, 0; 0.99 to 1.00 | 0, 0, 0; 0.93 to 0.96 | 0 |
| All | | 80 | 84 | |

Neither holds a promise that static priority breaks. In `real-kept-flushes` a third of the windows broke with nearly all work stopped, so the other scenarios on the machine may have done that harm.

## Single changes, in the first build

| Change | Bad windows of 84 | Work |
|---|---|---|
| No paced writeback, in `real-kept-syncs` | 11 to 5 | The writer fell from 0.07 to 0.02 |
| The same beside `dd` | 4 to 5 | The writer fell from 0.16 to 0.03, and the harmless job from 0.96 to 0.79 |
| Capped jobs keep all CPUs, and are not packed on a few, in `real-kept-tight` | 5 to 0 | 0.42 and 0.29 rose to 0.78 and 0.58 |

Paced writeback stays, since it gave writers four to five times the work. On the disk with `discard` it again cost windows.

## The judge

| | Held, of 196 | Extra bad windows | Harvest |
|---|--:|--:|--:|
| Old, on the kept-back cases of seeds 902 and 903 | 178 | 0.91% | 0.741 |
| New, on those | 154 | 0.61% | 0.718 |

The steps on the way, on the tuning cases, of which the old controller holds 177. Several rows also have retuned numbers.

| Step | Held | Of static priority's work, where that holds | What it showed |
|---|--:|--:|---|
| A filter on latency itself | 134 | 0.83 | One alarm at twenty times the target gave huge costs of both signs |
| On its logarithm, with no negative cost | 141 | 0.79 | Steady harm was found in seconds. Harmless jobs paid for a service's own stalls |
| Bounded doubt, and a random search of the tunables | 157 | 0.85 | |
| The worst job gives way first, and a culprit's cost is remembered | 168 | 0.84 | |
| Bayes' rule for stalls, in place of expectation maximisation | 171 | 0.81 | |
| A credit for what mere suspicion may cost | 155 | 0.92 | The old search's credit had to come back |
| A bad second counts as a stall before its pooled window breaks | 176 | 0.91 | One hiccup froze harmless writers for good |
| A hold for stalls expires, later each time | Not run | Not run | So did the old findings' terms |

The last build failed 14 of the controller's tests, and 4 of 300 simulator seeds, three of them with a job that did not finish. It did better on harm from all jobs together (about 0.5 of the work in `crowding`, against 0.39),
and on harmless writers among harmful ones (0.89 against 0.03).

## `cache-quiet/4`

With `--kept-back --seed 902`, the old controller has 81% extra bad windows beside a service of about 60 requests a second. [A later change](spent-credit.md) found the cause, and cut that to 6%.
After the first alarm all three jobs come back together, and near the target single late requests bring the floor. No job is over 12% likely to be the cause when the experiments end, some 15 s after the alarm.
The floor then paces all three, a third of the requests are late, and nothing else holds any job for about 450 s. The likely reason is that steady trouble passes for the service's own, so that no suspect earns another experiment.
The curb does not stop all work beside so quiet a service. The loop had no extra bad window in this case.

## What to try next

- Steady harm and stalls need different estimators, and telling a rare stall from a service's own takes bad windows under any design. A rewrite does not get around that.
- Add only the filter to the old search, for jobs that share a disk and for quiet services.
- A slow start for every job cost harmless work about 5% in `real-kept-roomy`. In the second series the first second was bad in 1 run of 15 with it, and in 6 without. [Tried alone](slow-start.md#a-slow-start-for-every-job), it lost.
