# One estimator in place of the search's rules

**Decision.** A Bayesian filter holds what may harm each service (`controller/src/harm`). Every cap is either a *finding*, which lapses
unless the harm comes back, or an *experiment*, and all experiments share a small credit of lost work. This is the second estimator (30dd7ab to f18a4a8).
It was [narrowly preferred](real-scenarios.md) to [paired trials](paired-trials.md). [The first](#the-first-estimator) won on the judge and not on real programs.

## Real programs

To see why, we logged every request of six real services for 240 s on EPYC VMs, while their jobs were stopped, pinned, paced or left free at random every 1.5 s.

- **A service alone is far noisier than the judge's were.** With every job stopped, the p90 of the Node.js service ranged from 0.7 to 7.9 ms between such blocks on one VM, and from 0.7 to 2.5 on another.
  Its trouble came in spells of a few seconds. So a freeze after an alarm nearly always seems to help.
- **Computing jobs did little.** Together they moved the median block's p99 by -18 to +42%, and did not raise the p50.
- **A writer that syncs does enormous harm at any speed.** SQLite's p99 went from 2.8 ms to 260 ms and more, and was still 60 to 90 ms with the writer running a tenth of the time.
- **Such harm does not come when the bytes are counted.** In the agent's traces, alarms beside a paced `dd` often came in samples where it wrote nothing.

The first estimator spread its caution over all that it could not rule out, and never tested a job that it held. It also took a paced writer's late sync for the service's own pause.
Seven [new families](judge.md) reproduce both: it held 1 of the 12 `flushes` cases, and kept 0.60 of the work beside a harmless writer where static priority keeps 0.95.

## The design

| Part | What it does | Why |
|---|---|---|
| Trouble | An alarm, or a tail that has used up most of its slack | The second breaks no window |
| Own trouble | One of six rates, which changes in spells | Or every spell convicts someone |
| One cause | A job's use of a resource, or the total. Its harm sets in at a threshold, comes as stalls, or is graded | Evidence against one clears the others. After a finding the search starts afresh |
| Lots | Suspects are stopped at random, two samples at a time | Jobs that move together cannot be told apart |
| Credit | Freezes, lots and slow starts may cost 1.5% of the work, and more only as the blame grows | It bounds the loss beside a noisy service |
| Findings | A ceiling for 55 s, then a trial from below. Each further strike lasts about four times as long | A false one ends by itself, and a true one is seldom paid for again |

**What each part gains.** Each row switches one off at 304e949, on the 196 tuning cases. Three cases either way is noise.

| | Held | Extra bad windows | Of static priority's work, where that holds |
|---|--:|--:|--:|
| All of it | 153 | 0.89% | 0.978 |
| No graded harm (`matters=1000`) | 83 | 22.8% | 0.975 |
| No findings (`certain` over 1) | 86 | 10.6% | 0.984 |
| No lots (`risk=2`) | 110 | 5.45% | 0.966 |
| No credit (`doubt=0,debt=0`) | 121 | 2.39% | 0.985 |
| Boundless credit (`doubt=1`) | 158 | 0.81% | 0.939 |
| Terms that do not grow (`backoff=1`) | 130 | 1.49% | 0.979 |
| Only alarms are trouble (`strain=1`) | 141 | 1.06% | 0.976 |
| Severe alarms count as any other | 152 | 1.18% | 0.979 |
| No higher prior for a disk that the service waits for | 153 | 1.05% | 0.979 |
| One culprit teaches nothing of the next | 150 | 1.01% | 0.979 |

## Results

Kept-back cases of seeds 71 and 72, at f18a4a8. Nothing was tuned on them, though two slightly earlier builds were scored too. Some fixed caps hold all 196, and static priority holds 69.

| | 0.1.0 | First estimator | This one |
|---|--:|--:|--:|
| Held, of 196 | 150 | 147 | **157** |
| Extra bad windows | 3.56% | 1.95% | **0.94%** |
| Harvest where 0.1.0 holds too, and 0.1.0's there | | 0.796, 0.794 | **0.801, 0.779** |
| Of static priority's work, where that holds: mean and least | 0.939, 0.54 | 0.912, 0.46 | **0.977, 0.81** |
| Cases under 0.95 of it, of 69 | 19 | 20 | **7** |
| Of the best fixed caps' work, where held | 0.905 | 0.917 | **0.929** |

- **Nine in ten held is missed,** at eight in ten. Of the 39 that break, 10 are syncing writers, 7 are VMs that stall when full, 5 are culprits beside a noisy service, and 3 are rare stalls.
  The worst, one of those, breaks 28% of windows. Beside a quiet service one bad window is already too many.
- **Size.** `harm` has 996 lines and 29 tunables. `sample.rs` and `history.rs`, which only it uses, add 121. It also has some 60 fixed numbers, many of them the shapes of its priors, which no sweep varies.
  Doubling each tunable at 304e949 changed 3 to 154 rows. `longest_sample` changed the fewest.
- **A shared lock.** In three runs of the reproduction on VMs, with d128f32's change, a hiccup of 2.5 s gave 4, 3 and 4 bad seconds, all of them during the hiccup or just after. `why` names the lock.
  Before that change the job was found, rightly, and given a quota that stopped it with the lock.
- **The simulator.** Seeds 0 to 9,999 pass at f18a4a8, as do 24519, 33625, 36502 and 44844, which the first estimator failed.
- **Real programs** are compared in [their own entry](real-scenarios.md). Beside writers it finishes more than 0.1.0, and in `real-commits` breaks more windows. Beside computing jobs on a noisy VM it loses work and gains no windows.

## What failed

| Tried | What happened |
|---|---|
| Only counts of trouble as evidence, since real tails are so noisy | 103 and then 125 held. Harm under bursts or in phases looks just like a spell, and broke up to 42% of windows. Graded evidence took it to 145 |
| Giving each suspect the rate at which its risk was just bearable | A job at 80% sat at a trickle for ever, since nothing there could confirm or refute it |
| Unbounded evidence from one sample | When no hypothesis fitted, the nearest won at once, and harmless jobs were named |
| Comparing mean latency, and not the p90 | No better: 79 against 84 of 120 |
| Taking a job's highest recent use for an alarm, and its mean for a calm | On a real host `gcc`'s few scratch files seemed to cause the alarms |
| A slow start for every new job | The first harm then broke no window, but harmless short jobs paid for it. It now needs a reason |
| Barring a finding on all CPU at a low load | The blame stayed there, nobody was held, and 27 to 40% of windows broke. Its prior now rules that out |
| Leaving every suspect a quarter of its CPU | Harmless jobs named went from 5 to 25. For weak suspects only (304e949) it made little difference |
| A strike for each finding within a term | Nine simulator seeds in 4,000 left a harmless job frozen |
| Less certainty for a second finding | Four seeds in 8,000 did. We first blamed the quarter, wrongly |

## Still weak

- **Two culprits at once** break the model's one assumption. Beside a quiet service it takes a minute to sort them out, and a harmless job can be named meanwhile.
- **A cause on another host.** When a dependency's host freezes its own culprit, the caller recovers just as its host freezes too. Harmless jobs there were named in all four runs of an earlier build.
  Suspects now take turns before a first finding, and we have not shown that this is enough.
- **Regular pauses** fool it a little, since the calm after each coincides with the experiment.
- **A writer that stalls** is cut deeply after an alarm, where a fixed cap of 100 MiB/s sometimes nearly holds.
- **The false-alarm rate is measured, not derived:** 9 harmless jobs were named in those 196 cases.
- Knobs still know nothing of sibling threads, caches or NUMA nodes, and keeping cores free of batch work was not tried here.

Of the tests that the first estimator failed, four are back unchanged. `a_job_on_trial` is back with less asked of it: the harmless job keeps 0.97 of its speed over 100 s, or 0.85 beside a quiet service,
where it was 0.99 over 10 s. `a_writer_that_still_breaks_windows_at_a_trickle` is not, since its misses were the service's own. The `flushes` families stand for it, and mostly break.
The test of an unshaped link asks for a finding again. Two stay looser than in 0.1.0: a service must be seen to sync for two windows before a writer is slowed for it, and
a cap that leaves too little slack need only fall by a tenth, and not by half.

## The first estimator

### Two models

- **A** (3543e4a) explained the level of the tail, with a histogram of the service's own tail for each hypothesis. That histogram and
  a moving baseline absorbed real harm or invented it: with two culprits it finished 0.03 of the work.
- **B** (efe197c, kept then) takes as evidence only how the tail changes when use changes, and alarms out of the blue.

Each step, on about 100 of [the judge's](judge.md) tuning cases:

| | Held | Extra bad windows | Harvest where 0.1.0 holds too |
|---|--:|--:|--:|
| 0.1.0 | 65 of 104 | 3.86% | about 0.73 |
| A | 71 of 100 | 1.06% | 0.718 |
| B | 83 of 104 | 1.01% | 0.717 |
| A cap that rises slowly after harm | 83 | 0.89% | 0.736 |
| Less risk taken on graded harm | 84 | 0.67% | 0.733 |
| One count of own alarms, and a prior against harm from a trickle | 86 | 0.69% | 0.731 |
| Weak suspicions fade fast, which the simulator needed | 82 | 0.84% | |

On the 76 cases that were kept back, B held 60 and 0.1.0 held 52, with 1.16% and 3.80% extra bad windows, and harvests of 0.802
and 0.780. Where static priority holds, B finished 0.992 of its work (least 0.924). It finished 0.966 of the best fixed caps' work.
Its worst case, a quiet service, broke 31% of windows. The aim was nine in ten held, and that is missed.

Doubling each of the 29 tunables in turn, on half of the tuning cases, gave 53 to 62 held of 76 (default 59), and harvests of 0.81 to 0.84.
`sample_requests`, `own_alarms` and `steepness` matter most. Five changed nothing there.

### On real programs

Python and Node services on four cores of a quiet EPYC VM, under an open-loop client: three alternating runs of 45 s, of a6806c9 and 4879963.
A window here pools 1,000 requests. Work is the sum over the jobs, in each run. `mixed` and `lookups` had not been tuned to.

| Scenario | Bad windows: 0.1.0 | Estimator | Work: 0.1.0 | Estimator |
|---|--:|--:|---|---|
| `real-tight` | 8 of 45 | 3 of 45 | 329, 268, 244 | 312, 11, 368 |
| `real-bursts` | 73 of 81 | 56 of 81 | 239, 112, 104 | 244, 16, 6 |
| `real-commits` | 12 of 52 | 26 of 52 | 244, 298, 272 | 93, 86, 294 |
| `real-mixed` | 5 of 140 | 1 of 140 | 315, 297, 289 | 312, 318, 356 |
| `real-lookups` | 44 of 48 | 44 of 48 | 105, 223, 58 | 11, 11, 72 |
| `real-roomy`, work as a share of static priority's | 0 | 0 | 0.99, 1.00, 0.92 | 0.94, 0.94, 0.97 |

So it is **not better on real programs as a whole**: better on `mixed`, worse on `commits`, and neither holds `bursts` or `lookups`, whose services
also missed their targets in some runs alone. There the estimator held jobs to 0.01 cores on suspicions of 4 to 24%.
Letting no weak suspicion take a job below a quarter of its speed was tried, and dropped: the judge then held 104 cases of 152, and not 122.

### Starved batch work

#### A suspicion that was never tried again

Four of 8,000 simulator seeds (517, 5754, 7170, 7734) left a harmless job unfinished at 0.01 to 0.08 cores. Seeds 783, 1589 and 1884 had been
reported too, but already passed. A slow dependency had spent the budget, which a service of 50 requests a second takes hours to earn back.
The calm under the cap then counted as evidence against the job. Its ceiling took 320 s to double, and outlasted the suspicion.

Now, after a minute's calm, a cause that is not certain fades fast below 0.1 cores, and a ceiling below that lapses once harm is less likely than not.
Seeds 0 to 8,299 pass. The rows below include the change to parking, except the first two.

| | Held, of 152 | Extra bad windows |
|---|--:|--:|
| Before | 122 | 0.76% |
| The debt also fades with time | 118 | 0.90% |
| Any ceiling lapses (two seeds still fail) | 121 | 0.73% |
| That, and any cause fades fast below 0.1 cores | 120 | 1.50%, and 70% beside one quiet service |
| That, but any cause in doubt, at any cap | 115 | 0.78% |
| Only causes in doubt below 0.19 cores, and only low ceilings | 118 | 0.74% |
| **The same below 0.1 cores** | 123 | 0.71% |

The bound was chosen on these cases, and a few cases either way is noise. Of the 76 that were kept back, 58 hold, where the figure above is 60.

#### A service that misses its target alone

The guess was that its own bad windows are charged to batch work. That is a small part: with `thrift` at 0, `swamped` went from 0.311 to 0.315.
The traces showed a loop. Under the floor, jobs were parked, the service fell ill anyway, and they were parked again at once. Those alarms were never
counted as its own. Now they are, and parking that has failed is not repeated for `retry` seconds. Mean harvests:

| | `swamped` | `restless` | `no-room` | Held, of 152 |
|---|--:|--:|--:|--:|
| Static priority with the floor | 0.60 | 0.95 | 0.93 | |
| Before | 0.311 | 0.871 | 0.817 | 122 |
| Failed parking is not repeated | 0.404 | 0.871 | 0.817 | |
| Alarms while parked are its own | 0.372 | 0.887 | 0.818 | |
| **Both** | 0.463 | 0.887 | 0.818 | 122 |
| Both, and caps resume where they were after a freeze | 0.468 | 0.891 | 0.804 | 118 |
| Both, a trickle counts as alone, and its own alarms raise the risk allowed | 0.477 | 0.907 | 0.872 | 123 |

The last was dropped, since `cache-restless` then held 0 of 4 and not 1, with 4.3% extra bad windows and not 2.9%.

On real programs, with fixed targets that the service misses alone, old and new ran once each, side by side on a busy machine. That is only a
functional check. `real-bursts` at 1.2 ms harvested 0.08 before and 0.29 after, and `real-lookups` at 2.6 ms 0.12 and 0.09. Every window was bad in all four.
With their calibrated targets neither starved here, so the long holds on suspicions of 4 to 24% were not reproduced on real programs.
