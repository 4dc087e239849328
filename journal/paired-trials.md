# Finding harmful jobs by experiment

**Decision.** This design lost, and [the estimator](estimator.md) stays. It capped a job only after an experiment had shown the job's effect.
It is commit 76f4252, which the next commit reverts.

## Why it lost

Both designs ran the same real programs, three times for 55 s. This one ran in a build a little earlier than 76f4252, and the final builds were not compared.

| | The estimator | Paired trials |
|---|--:|--:|
| Bad windows over all scenarios | 157 | 197 |
| Work done over all scenarios | 0.74 | 0.70 |
| Work in `flushes` and `exports`, which write to disk | 0.79, 0.96 | 0.42, 0.74 |
| Work in `wide`, which computes, and where neither holds the promise | 0.38 | 0.52 |
| Jobs killed in a cell | 16 to 31 | 1 to 3 |
| Lines | 998 | About 1,400 |

The estimator was better beside writers, and is smaller. Trials were better beside computing jobs, and finished 9% more in the cell.
On the judge the two were level, with 151 cases of 196 held by each.

## The problem

The estimator infers harm from a model of the service. Real services do not fit one: with all batch work stopped, a tail wanders
several times over from one second to the next, in spells. So its earlier versions held harmless jobs near zero on suspicions of a few percent.
0.1.0's search did experiment, but on one job at a time, with no stated error rate and a rule for each failed run.

## The design

| Step | Question | Test |
|---|---|---|
| Check | Does a freeze end this alarm? | The last tick before the freeze against the time after it. A pause of the service's own is mostly over by then |
| Trial of room | Does this group take too much of the slack, coming back from below? | Pairs of slices in random order, on a level between p65 and p90, with the noise learned from calm samples |
| Survey | The budget is overspent. Does batch work matter at all? | The same pairs, and a bet on which slice has more late and nearly late requests |
| Trial of stalls | Do bad windows come back with this group? | Their count against the time that it has run |

A trial errs once in 20 if the noise is Laplace's. The survey's bet errs once in 9 whatever the noise, and a trial must still follow it.
Checks and trials of stalls compare before with after, so a spell can fool them, and they have no stated rate. The confidence that `why` gives
is one less the test's bound, lowered by the share of bad windows where it rests on misses. It is not a posterior probability.

## Each part's own gain

The first version kept a queue of trials. Each part was switched off in turn, on the judge's 196 tuning cases with two seeds.
A few cases either way is noise. "Harmless" is the mean harvest of the families with no culprit.

| Without | Held, of 392 | Extra bad windows | Harmless | Kept |
|---|--:|--:|--:|---|
| Nothing | 309 | 0.88% | 0.922 | |
| Later writers held untried after one broke a window | 302 | 1.16% | 0.922 | Yes |
| A slow start on the CPU after a culprit | 301 | 0.95% | 0.922 | Yes |
| A bound on how fast a proven cap rises | 302 | 0.92% | 0.922 | Yes |
| Less room after each incident | 306 | 0.93% | 0.921 | Yes |
| Capping a whole group whose halves show nothing | 310 | 0.97% | 0.922 | Simplified |
| The survey's bet | 309 | 0.96% | 0.922 | Yes |
| The survey's test of level | 309 | 0.89% | 0.922 | Yes, see below |
| Later freezes when experiments are in debt | 313 | 0.83% | 0.909 | Yes, for the harvest |
| A second freeze for a restless service | 312 | 0.78% | 0.921 | Yes, for real services |
| Lifting caps that do not help | 313 | 0.76% | 0.920 | Yes, likewise |
| Cutting a cap when the tail creeps up | 310 | 0.89% | 0.922 | Yes. A test needs it |
| Cutting a device's cap at any alarm | 309 | 0.88% | 0.922 | Yes. A real writer needed it |
| More room for a service with bad windows of its own | 309 | 0.87% | 0.922 | Yes, unproven |
| Trying jobs apart straight after a clear freeze | 310 | 0.84% | 0.924 | Dropped, and put back for cliffs |
| Stopping everything for up to 30 s, for rare stalls | 309 | 0.88% | 0.925 | No |
| Carrying a survey's winnings to the next | 309 | 0.88% | 0.923 | No |
| Longer waits beside a quiet service | 309 | 0.88% | 0.922 | No |

The second version keeps the queue in the table of caps: jobs that are due together are tried together. It first dropped the survey's test of level,
the bound on a cap's rise and the trials apart, and held 138 of 196, with up to 32% bad windows under bursts. With them back, and some smaller repairs, it held 158.

**Rare stalls are the price.** Stopping everything held the `rare-stalls` family to 1 to 4% extra bad windows, and without it they have 1 to 15%.
But beside a service with pauses of its own, one lucky calm cost harmless jobs 27 to 37% of a run. Paired slices cannot do it either: at one
stall in seven seconds they need about a minute at half speed.

## What real programs showed

Python, Node and SQLite on shared EPYC VMs, one run of 45 to 60 s for each figure. Those machines are noisier than most effects, so these are
leads, not measurements.

- **Computing jobs at idle priority barely move a level.** In per-request traces their effect was under one unit of noise at every quantile, and often
  negative, since a busy VM wakes faster. A syncing writer's was 8 to 20 units. Hence the survey's bet on the tail itself.
- **The noise estimate ran away.** It learned from the trials' own switching, from 0.4 to 2.2. It now learns only while limits stand still.
- **A writer that syncs never seems to press on its cap,** since it waits once to write and once to flush, and short jobs end before a verdict.
  Each step that passes now stands, and teaches the next job. Harmless `exports` went from 0.55 of static priority's work to 0.88, and `flushes` from 0.7 to about 0.85.
- **A swamped service shows no effect.** At its timeout both with and without a writer, a trial let the writer rise. Such a pair now changes nothing.
- **A fifth of the work seemed lost with no cap in force.** The benchmark gave only Tailbound's tasks a UTF-8 locale, which slows `sort`.

| Scenario | Bad windows in each run, over the builds | Static priority |
|---|---|---|
| `commits` | 3, 5, 3, 2, 2, 3; and 33 and 50 with a disk that was slow from outside | All of them |
| `orders` | 3, 3, 4, 3, 2, 8; and 36, when the service collapsed for a reason that we did not find | The service is killed |
| `flushes` | 0, 7, 8, 3, 0, 0, 1; and 48 with a slow disk | 2 to 28 |
| `exports`, where its writers do harm | 0, 9, 3, 2, 13, 2 | 49, 50 |
| `bursts` | 2, and 12 at 0.43 of the work | 8, 0 |
| A shared file lock | 4 bad seconds, with the cause named | About 4 with no scheduler |

## Where it ended

| On the judge | Tuning | Kept back |
|---|--:|--:|
| Held | 151 of 196 | 76 of 98 |
| Extra bad windows, against 0.1.0's | 0.81%, 3.63% | 0.88%, 3.80% |
| Harvest where both hold, against 0.1.0's | 0.799, 0.784 | 0.796, 0.780 |
| Of static priority's work where that holds, and the least | 0.977, 0.814 | 0.982, 0.925 |

Doubling each of the 26 tunables changed the scorecard, shortly before these figures, and gave 146 to 158 held against 154. `comfort`, `overspent` and `cut` matter most,
and several move only a case or two.

It misses nine in ten held, and at about 1,490 lines it misses the limit of 1,000. We guessed that one sequential test would do for everything.
But a level, a share of late requests and a count of stalls each need their own, and a writer's cap needs most of the remaining rules.
No real run showed a tight target under bursts being held: on these VMs the service's own noise was larger than the harm.
