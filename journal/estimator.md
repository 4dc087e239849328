# One estimator in place of the search's rules

**Decision.** A Bayesian filter holds what may harm each service, and one function turns that into caps (`controller/src/harm`).

## Two designs

- **A** (3543e4a) explained the level of the tail, with a histogram of the service's own tail for each hypothesis. That histogram and
  a moving baseline absorbed real harm or invented it: with two culprits it finished 0.03 of the work.
- **B** (efe197c, kept) takes as evidence only how the tail changes when use changes, and alarms out of the blue.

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

## Real programs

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

## Starved batch work

### A suspicion that was never tried again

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

### A service that misses its target alone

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

**Still open.** In those runs jobs with no cap and no freeze often got 0 to 0.3 cores under the floor, where 44% is about 0.55. They had started under it.
The halver takes its baseline from the least of four trial ticks, and counts ticks under a cap as free. Either may set it too low for as long as the floor
stays on. That is read from the code, and not tested. Caps on the whole class on virtual machines were not looked at.
