# The host controller

## The problem

Static priority is free and stops CPU hogs, but a disk writer still takes an fsync-bound service's p99
from 0.8 ms to over 20. Feedback has to close that gap on a small budget. A promise holds if it has at
most one point more bad windows than without batch work, which is 4 to 6 windows in a ten-minute run,
learning included. And where static priority already holds, feedback may cost at most 0.05 of harvest.

So the controller may be wrong only a few times, and must do almost nothing when it is not needed.

## Two designs

Both use the same alarm, the same guess at the resource and the same knobs.

- **AIMD with memory** multiplies the suspects' caps by 0.35 at each alarm, adds up to 0.05 a window
  while tails are under 60% of their targets, and stays under 80% of the level that hurt for two minutes.
- **Freeze, check and try** stops the suspects outright, checks that this helped, and lets them back
  one at a time from a low cap.

Both are in commit b4eb01f (`TAILBOUND_EXPERIMENT=aimd`). These are 180 s runs of that commit on VMs with
four AMD EPYC vCPUs, a different VM or time for each design. "Mix" is the fsync service beside a
buffered writer, a phase-changing job and a CPU hog; "spikes" has two jobs that flood the disk for 1.2 s
every 40 s. Runs this short do not hold by the ten-minute rule, since one window is already 0.6 to 0.8%.

| Scenario | Runs | AIMD: bad windows | Harvest | Search: bad windows | Harvest |
|---|--:|--:|--:|--:|--:|
| fsync | 2 | 6.8% | 0.51 | 1.3% | 0.51 |
| mix | 2 | 8.3% | 0.66 | 1.1% | 0.60 |
| spikes | 1 | 2.6% | 0.91 | 2.6% | 0.95 |
| dependency | 1 | 0% | 0.18 | 0% | 0.90 |
| fleet, mean over services | 1 and 2 | 1.2% | 0.86 | 0.5% | 0.81 |

AIMD approaches the safe level from above, and every step down is paid for with late requests. A disk
writer's safe level is 1 to 3% of its speed, which is three or four cuts away. AIMD also never asks
whether a cut helped, so a slow dependency ratchets innocent jobs down to nothing. It harvests a little
more where there is a culprit, because it keeps returning to the edge.

The search approaches from below, where slack shrinks before a window breaks, and a freeze is the one
cut that is sure to work on any resource. It was kept. A learned model of tail against cap was not
built: a host sees one or two harmful levels per job before the job is moved, too few to fit anything.

## What went wrong on the way

| First version | What happened | Now |
|---|---|---|
| Every alarm started a trial of every job | On the modelled host, a 100 ms hiccup every 30 s cost innocent jobs 4 to 9% | A lone alarm with no particular suspect only freezes for about 0.3 s |
| Repeated spikes lowered the tolerated tail if freezing lowered the tail | At 200 requests a second, a tail from 20 frozen requests always looks lower, and innocent jobs kept 0.33 and 0.45 | The mean must fall too, over at least 50 requests |
| A trial doubled until it saw harm | The last doubling, from 160 to 320 MB/s, broke a window to gain 3% of one job's work | A disk trial stops when the last step's rise, doubled, would pass the limit |
| A suspect that passed every step was freed | A spike is over before its trial, so the job passed and spiked again: 3 bad windows from 2 jobs | A step counts only if the job used it, and an untested cap stays |
| The second culprit got the first one's cap | A buffered writer's cap of 1 to 4 MB/s was given to a direct writer that was safe at 60 | It gets the first step, and its own trial |
| Probes could pass a level that had hurt once tails looked good | A job that alternates phases climbed in the harmless one: 11 bad windows in 1,200 on the modelled host | After a second strike, nothing is retried for 1,100 s; at most 4 |
| A high tail in a trial convicted the job | With a noisy disk, a CPU hog was capped at 3% for an fsync service's troubles | The median must be slower than both before and after, and the service must spend a third of its time computing |
| The job on trial took the blame for any alarm | A direct writer was frozen for an alarm that matched a capped buffered writer's flush | A culprit that has just overdrawn its cap is frozen first |
| A disk cap stood until the next alarm | At 120 MB/s the tail hovered at the target: 7 more bad seconds in 45, with no alarm | Two windows above 80% of the target halve it |
| One miss broke a p99.9 window of 700 requests | On 160 agents, 30% of windows were bad while p99.9 held | Above p99, the misses must be convincing |

The seeded simulator found two more: a trial that waited for ever on a quota below the kernel's least,
and a task that exited before its second bad window was judged.

## Wrong guesses

- The SDK's export delay looked like the obstacle to a 300 ms reaction, and kernel signals the way round
  it. With the delay at 100 ms, spans alone were fast enough.
- Capping every newcomer's disk use beside a disk-bound service would save the first bad window. It was
  left out because a host knows neither the disk's speed nor whether the service cares until one job
  has shown both. [That reason was wrong](slow-start.md).

## Where it stands

Later runs of 120 to 240 s, beside static priority with a plain floor on the same VM, at commit 05bc57e:

| Scenario | Harvest | Static priority with the floor |
|---|--:|--:|
| cache, two runs | 0.98 | 1.00 |
| network | 0.89 | 0.89 |
| warmup | 1.00 | 1.00 |
| dependency | 0.91 | 0.94 |

With a disk spike every 40 s from each of two jobs (two runs at e305619), the first spike broke a window
in each run. One of the 22 later spikes did, at 10.7 ms against a target of 10. The harvest was 0.98.

The fsync scenarios did not hold in the last tuning runs, at a build between e305619 and 7676d7b. Three
runs of 240 s had 10.4% bad windows against 6.0% with no batch work, and the mix had 2.9% against 0.6%.
The writer was at 3% of its speed or frozen within 5 s each time, bad windows went on with it
frozen, and alarms came within the same second on three different VMs, which points at a shared disk beneath them. That is a likely cause and
not a proven one. The same scenario had 1.3 to 1.6% bad windows when the service alone had none.

## What is still weak

- Tuning on shared VMs was limited by the VMs. When their hosts were overcommitted, services had 15 to
  70% bad windows with no batch work at all. A service that is broken by itself gets innocent jobs
  convicted and pardoned in turn; one such run harvested 0.00.
- A client sees about 0.5 to 1 ms more than spans and sampled waits do, so a service that lives within
  that of its target can have bad windows with no alarm.
- Trials run one at a time, so with many suspects the last waits about a second for each of the others.
- [A service's own pauses](false-alarms.md) still cost innocent jobs some work.
- The thresholds were set by hand on the tuning scenarios, and not swept.
