# A service's own pauses

## The problem

The search was tuned on the lab's services, which never pause. Real ones collect garbage, and some live near their targets.
A [trial with real programs](unseen-programs.md) showed what that costs:

| Service | Batch jobs | Harvest under Tailbound | Under static priority, which held |
|---|---|---|---|
| Flask at 40 requests a second, 0.4% late from its own garbage collector | gzip, a compiler | 0.94, 0.84 | 0.99, 0.91 |
| A 20 ms dependency and a SQLite commit, at 83% of its target by itself | Small fsyncs, a reader, xz | 0.27, 0.36, 0.76 | 0.74, 0.87, 0.85 |

We rebuilt both on the modelled host, where they were much worse. At the moment of an alarm, a pause and the start of harm
look the same, and the freeze seems to cure both. Only what comes afterwards tells them apart.

## Pauses of a quiet service

The share of their work that two innocent CPU hogs kept over 600 s, beside a service at 40 requests a second that pauses for 0.1 s:

| Design | A pause every 10 s | Every 20 s | Every 45 s |
|---|--:|--:|--:|
| An alarm within 1,000 requests of the last is the same harm, and starts a search | 0.24 | 0.52 | 0.97 |
| Each search that finds nobody shortens that to a quarter (not committed) | 0.16 | | |
| **The wait follows the alarm's own miss rate** (b846b45) | 0.90 | 0.97 | 0.99 |

The second failed because searches did find somebody. A quiet service's trial takes 12 s, so the next pause fell inside it and
convicted whichever job was running.

What works has three parts:

- Harm that made every request late for 0.3 s would alarm again within 3 s. If it does not, it was a pause, and the freeze
  ends after 8 good requests and not 50.
- Mild harm also alarms in clusters, so it could pass for pauses for ever. When [pooled misses](blind-spot.md#quiet-services)
  come near what the promise allows, one search is made anyway, at most every five minutes.
- A service that has had pauses must alarm twice at the same step of a trial.

We expected to pay with weaker protection. Over 20 modelled cases of real harm, at 40 to 2,000 requests a second and six seeds
each, the share of late requests went from 0.06-0.51% to 0.05-0.47%. The longer steps described below took it to 0.07-0.53%.

## Steady writers

A writer's harm can come in bursts that no trial reproduces, so a job that was writing heavily at two alarms within two minutes
was convicted. A steady writer is writing at every alarm. Beside a modelled service near its target, with a pause about every
30 s, two innocent writers kept **0.06** of their work.

| Change | They kept |
|---|--:|
| Learn the service's own tail while no batch work runs, and take steps of four while no tail moves | 0.06 |
| Also take the verdict back if an alarm comes with the disk quiet (951a26d) | 0.87 |

The first was our guess at the cause, and did nothing by itself. The verdict still has to fall on two coincidences, since a
busy service can afford one bad window in two minutes and no more. But holding the job down is an experiment, and its result
had been ignored. The rate of alarms with the disk quiet is now remembered, and steady writing is no clue until that rate doubles.

Real culprits, steady or bursting, broke as many windows as before in 12 modelled cases, to within 0.3 in 600.

## One alarm in a trial

When the simulator stopped excusing convicted jobs that do no harm, seed 1194 failed: a slow dependency had come back during an
innocent job's first step, and the job was held to 3% for 1,100 s. Harm through the CPU grows smoothly with the cap, so a second look
from below seldom breaks a window. A first verdict of that kind now stands for 15 s (778002e). Late requests in the 20 cases above rose
by 0.02 points at most. A disk verdict still stands for the full time, since there the second look is as risky as the first.

That covered only alarms, and a step can also fail on its tail before one is raised. Seed 48703 of 100,000 did so at 5870183, and held a harmless job to 3% for minutes.
Giving every first verdict on a breach a second look (7d097de) mended the seed, but cost a quiet service's harmless neighbour 7% in a modelled test. Now the step's misses must be enough for an alarm.

## The wrong job in the dock

Four simulator seeds in 100,000 still left a harmless job at 2 to 9% of its speed for minutes. We assumed the same cause, a slow
dependency that met a trial, and planned a longer ladder of second looks. Printing every tick's limits for two of them showed something
else: **a guilty job had arrived during the harmless one's trial.** The alarm froze only the job on trial. The newcomer went on for
0.7 s, long enough for two bad windows, and once it was frozen too the cure was credited to the first freeze.

The second look that should have undone this never came. Each sure verdict bars every retry on its host for 1,100 s, and there was a
real culprit beside it.

| Option | Result |
|---|---|
| Freeze newcomers for as long as a search runs | Not built. A quiet service's search takes 12 s a suspect, and every short task would wait for it |
| Never convict when another job had to be frozen too | Not built. A culprit whose victim drains its backlog slowly would never be convicted |
| **Freeze a newcomer with the job on trial, and take the step again, three times at most** | All four seeds pass |

A first verdict on CPU use now also gets its second look whatever other jobs have done, and the cap goes if the job passes.

Over seeds 0 to 1,999 the floor was in force for 7% less time with no slow dependency to explain it, and harmless jobs were held for 6%
more, since harmless newcomers now wait for a trial too. Verdicts against a job with no harmful task running did not become rarer: 4 before and 7 after, beside 3,300
right ones. Three of the seven were against culprits that had just exited. So the gain is that harm is cut sooner and a wrong verdict is short.

## What is still weak

An innocent writer beside such a service still loses one stretch between two pauses, and a trial. A job that writes in
spikes gets no such appeal, since its victim's peace between spikes proves nothing.
