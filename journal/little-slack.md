# Services with little slack

## The problem

In [one run of `fleet`](benchmark.md#a-single-run-on-a-later-build) a client's p99 stood at its target for 17 s and broke eight windows, while the host saw only hiccups.
The controller can be blind in just that way. The search judged a tail by spans, and by the port's times only in a breach beyond chance. Between
0.8 and 1.2% late, a service breaks a third or more of its windows, and neither measure objects. We have no record to prove that this was that run's cause.

The modelled host had no queue, so none of its tests could show it. We gave it one worker, whose waits only the port sees. Beside a job that slowed the
service by 35%, 198 windows of 600 were bad.

## Method

A *set* is eight services, at 25 to 3,000 requests a second, each beside a harmless job and one that slows it by 0 to 150%: 56 cases, of five seeds and 600 s each.
A case holds by the benchmark's rule. Commit 6aef004 has every rule below behind a switch, and the sets in `tests/host/xp.rs`. Figures are modelled unless stated.

| Set | Services | Used for |
|---|---|---|
| Queues | One worker, 7 to 78% busy | Choosing the rules |
| Spans | No queue, and a tail at 50 to 86% of the target | The same |
| Tight | Queues that break up to 2.5% of windows with no batch work | The same |
| New | Queues at other rates and loads | Only the final figures, though it was run three times |

## Rules tried

On the first set, with the port's times arriving at once (8139142). Each row adds to the last one kept.

| Rule | Held | Bad windows | Harmless job kept | |
|---|--:|--:|--:|---|
| As it was | 30 | 1.96% | 0.95 | |
| The port's tail and mean count in every view | 35 | 0.97% | 0.93 | Kept. Counting only the part of that tail that is beyond chance did worse in a first trial |
| A suspect is compared with the one before it, not with an empty host | 38 | 1.05% | 0.97 | Kept. A culprit that passed by luck got the next job convicted |
| A second look after a freeze, in case a backlog is draining | 35 | 1.25% | 0.97 | Dropped |
| A service with a queue tolerates 55% of its target, not 75% | 43 | 0.95% | 0.97 | Kept |
| Its first alarm under a cap lowers that cap | 46 | 0.96% | 0.97 | Kept |
| A service near its target keeps half of its slack | 47 | 0.62% | 0.97 | Kept. The old allowance, 1.2 times its own tail, could be over the target |
| Near misses lower a CPU cap, and bar probes | 48 | 0.61% | 0.97 | Kept for the second set, where it took bad windows from 1.43% to 0.84% |
| A smaller rise of the mean convicts, when slack is short | 48 | 0.61% | 0.97 | Dropped |
| A probe fails on its tail alone | 48 | 0.60% | 0.97 | Dropped |

## The model flattered it

Reading the pairing code showed that real times from the port come about 0.3 s after their spans. A step of a trial lasts 0.25 s, so on a real host the
new rules would have seen almost none of them. With that lag in the model, the 48 became 34. Waiting for the port brought back 41. The wait applies
only for a minute after a queue was seen, so other services' freezes stay as short as they were.

A queue was first any tail 1.2 times longer at the port. That is true of nearly every real service, whose spans take a fraction of a millisecond, so it became a tenth of the target.

Six more rules were then tried (5523e3e). Two together took 42 to 46, and were kept: beside a queue a cap never quadruples, and a step is judged over its whole length,
not by its latest stretch. Steps twice as long, with an older baseline where that is lower, gave 49, but more bad windows, and cost the harmless job 0.02.
Two limits on second looks gave 43 each. Differences of two or three cases are noise.

## Result

With the lag, before and after:

| Set | Held, of 56 | Bad windows | Harmful job kept | Harmless job kept |
|---|---|---|---|---|
| Queues | 28, then 46 | 3.6%, then 0.7% | 0.71, then 0.62 | 0.94, then 0.97 |
| Spans | 39, then 42 | 3.2%, then 1.0% | 0.65, then 0.59 | 0.93, then 0.97 |
| Tight | 8, then 9 | 20%, then 8.6% | 0.45, then 0.31 | 0.83, then 0.82 |
| New | 25, then 42 | 4.6%, then 0.8% | 0.71, then 0.60 | 0.93, then 0.96 |

A model-run review then found that near misses could hold a job for good after it had become harmless, if the service had a few misses of its own. They now bar probes only
while a verdict is fresh (faca828). Three more ways to convict sooner beside a queue each held the same 46, and were not committed.

## On a real host

Cache interference was too weak and erratic on the machine to build this case from the lab's programs. So the harm was staged, and all else was real. A Python service
with one thread and an unchanged SDK took 400 requests a second, with a target of 12 ms and a p99 of 6 to 8 ms alone. Its 1.1 ms handler slowed by up to half with the progress
of one of two busy loops, which it read from shared memory. The builds ran in turn on an idle machine, for the first 60 s after the jobs came. The scripts were not kept.

| Build | Bad windows of 20, three seeds | Late requests | Harmful job kept | Harmless job kept |
|---|---|---|---|---|
| a9ba68d | 14, 17, 19 | 2.5-3.5% | 0.63-0.73 | 0.32-0.53 |
| faca828 | 4, 3, 2 | 0.35-0.45% | 0.20-0.40 | 0.76-0.87 |

In the two old runs whose events we read, the culprit was acquitted each time, "and every service kept its slack", and the harmless job was once convicted.
The new build still breaks windows while it settles, and a run of ten minutes was not made.

## What is still weak

Many cases now miss by a window or two: finding a culprit costs two or three, of the six allowed. A quiet service has few windows, so one is too many,
and a trial of 200 requests cannot tell a tail at 75% of the target from one at 95%. In the tight set a slowdown of 10% is already too much, and is hardly measurable.
Only moving the job away would hold those promises.
