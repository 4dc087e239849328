# Every must and aim after 0.1.0, with what was measured

Figures are of the frozen build, f18a4a8. Three small fixes followed it, and the fault check, the simulator and the packing trials were run again on the last code, 44c4066.
Each linked entry has the runs.

## Data, outcomes and hosts

| Goal | Result |
|---|---|
| PostgreSQL and Redis, bare and as images, keep every acknowledged write | Met, under load ([volumes](volumes.md)). The fault check adds power loss for Redis |
| Outcomes are true and kept for 7 days | Met: 250,000 jobs or 512 MiB ([records](job-records.md)) |
| No task or full disk wedges a host | Met, also after a power cut ([full disks](full-disks.md)). Images may not restart until there is room |
| The floor holds for every job | Met in the fault check, where paced jobs kept at most 48%. One limit is left: under the keeper, a job of unknown speed that catches up on over 2 s at once ([baselines](floor-baseline.md)) |
| Programs get what Docker gives them | Met ([what programs expect](what-programs-expect.md)) |
| No one gets in, or holds others up | Met ([signing and labels](keeping-others-out.md), [secrets](erasing-secrets.md)) |
| The independent fault check passes | On local processes, all 19 checks over 53 kinds of fault. On 13 machines, all 19 on f18a4a8 and **18 on 44c4066**, where two reads broke off just after a power loss. `host-busy` timed out a few requests in two runs of five ([the check](promise-check.md)) |
| Folders and backups of a6806c9 open whole | Met ([disk format 2](disk-format-2.md)) |

One keeper was lost in an earlier build's fault run. Five more rounds of that seed and some 800 pauses did not repeat it, and an agent now logs how its keeper ended.

## One latency figure

| Goal | Result |
|---|---|
| Agreement with a client, on nine real servers | 98 of 110 cases agree. The other 12, all TLS without spans, say that they cannot know ([the record](request-record.md)) |
| Never `holding` through a sustained breach | Met in those 110, though most healthy servers there were still on `probation`. **Not** for gRPC over TLS that refuses calls before their spans begin, which is `holding` with a note |
| Coverage returns to 1 at 40 million spans a second | Met, 19 s after healing ([the run](measured-at-scale.md)) |
| Coverage never overstates | 0 of 20,924 fresh readings did. **One settled second was a span short at a coverage of 1**, untraced |
| Every count of that run exact | **Failed** in 117 of 313,260 readings, all from its first 7 s, mostly by 1 to 10 requests over target. Task ports overlapped the ephemeral ones, which is the likely cause |
| History survives every restart; `report`; the dashboard | Met ([history](history-on-disk.md)). Weeks were tested in simulated time only |
| Aim: 100,000 requests a second on half a core | 0.47 cores on one machine and 0.55 on a slower one, none lost. Beyla could not be had |
| Aim: costs rise by at most half | Met: by a tenth to a quarter |

## The cell

| Goal | Result |
|---|---|
| Under 3% of work lost to kills | Met: 0.2 to 1.1% ([the benchmark](cell-benchmark.md)) |
| Harmless tasks within 1.05 of static priority | 1.02 over three runs, from 1.4. **No margin**: 1.10 in the only run with no void part ([crowded hosts](crowded-hosts.md)) |
| No more bad windows than with labels | Met at two thirds load. **Missed** with a backlog for the SQLite service, 7.6% against 2.4% |
| A dependency's culprit named in 5 s | Heavy queries 9 of 9, `dd` **6 of 9**. Harmless jobs elsewhere kept only 0.4 to 0.8 of their work ([dependencies](dependencies.md)) |
| Endpoints withdrawn in 3 s | Met: 1.6 to 2.0 s at the clients, with the leader cut off too |
| A service holds from then on | **Not shown**, since none held before |
| A slow host's replica replaced in 30 s | **Missed** for 5 of 11 |
| Aim: every promise held, harvest 0.9, twice the best rival | **Missed** on 108 VMs: 0.78 against 0.76 with labels, and no policy held. The ceiling is 1 |
| Aim: 1,000 machines | 196, for two minutes |
| Aim: 10,000 starts a second at 20,000 hosts | Met for two minutes, and 36,000 to 47,000 in a burst ([the burst](burst.md)) |
| The cause of the stalls | Found: the hypervisor's CPU quota, and its network stopping beside disk writers ([stalls](stalls.md)) |

## The controller

| Goal | Result |
|---|---|
| At most 1,000 lines and 30 tunables, each of which matters; two designs | Met: 996 lines and 29 tunables, beside about 60 fixed numbers ([the estimator](estimator.md), [paired trials](paired-trials.md)) |
| Half the bad windows of a6806c9 on cases kept back | Met on the judge, 0.94% against 3.56%. **Missed on real programs**: 122 bad seconds against 127, at 0.60 of static priority's work against 0.62 ([real scenarios](real-scenarios.md)) |
| Nine in ten of those cases held | **Missed**: 157 of 196 on the judge, and one or two of five real ones over 600 s |
| 0.95 of static priority's work where that holds | 0.98 on the judge's mean and in one real case. **Missed** in 7 of 69 on the judge, and at 0.91 beside 15 services |
| Throttling makes no outage | Met: 3 to 4 bad seconds, as with no scheduler, and `why` names the lock |
| One read, replicas, typed evidence | Met in the controller's tests |
| Aims: 99.9% good windows; 0.95 of the best fixed caps | **Missed**; 0.93 |
| Aim: keep the reaction times | Kept for a first trouble. **Missed** for repeated mild trouble: up to 2.3 s, where it was 0.4 |
| The host suite | A mean score of 0.65, against 0.53 for the best rival. **`fsync`, `fleet-day` and `spike` broke, which 0.1.0 held** |

Knobs do not know sibling threads, caches or NUMA nodes. Of 0.1.0's tests of the search, four are looser and one is gone.

## Capacity

| Goal | Result |
|---|---|
| What measurements rule out is refused; `holding` needs evidence; `capacity` | Met ([the model](capacity-model.md)) |
| A load test's offer holds, and is 80% of the best | All 17 offers held. **Four were under 0.8**, and a JVM was refused in an 18th trial ([load tests](load-tests.md)) |
| Packing with load tests | **3 of 7 broke** on the frozen build. With more headroom 5 of 5 held, of which **one admitted 78%** |
| Without them, `holding` never loses its room | Met, 20 of 20. **Four of those were late** for a while |
| Sized for a lost host | The p99 held in 7 of 7 runs; **one had too many bad seconds** ([a lost host](lost-host.md)) |
| A cold start sets no size | Met. Light traffic still sizes high |
| Aim: an estimate within 5% over and 30% under | Never over, but **more than 30% under in 8 of 17** |
| Aim: half the code | **Missed**: 2,770 lines and 60 constants |
| Aim: admission's p99 under 20 ms, and 100 ms in large deploys | 16 to 17 ms at 4,000 hosts, where 0.1.0 has 9 to 11. **Missed** at 20,000 hosts (38 ms) and for large deploys (132 to 187 ms) |

## The frozen build

| Goal | Result |
|---|---|
| The hour's soak | **Failed**: a restarted follower grew from 656 to 690 MiB, where 688 was allowed. All 7.2 million tasks ran once, and every window was exact ([the run](measured-at-scale.md)) |
| The simulator's 100,000 seeds | No guarantee broke. **Six leave a throttled batch job unfinished** on the last code, and three on f18a4a8 |
| A fresh clone passes `.ci/run` in 25 minutes | 18 minutes |

## Rules that failed runs added

A failed run should add a case, and never a rule. These added a rule or a threshold, and each is a candidate for a better mechanism.

| Rule | The run | Its test |
|---|---|---|
| A second finding needs full certainty, and alarms within a term add no strike | Simulator seeds that left a job frozen | Nine seeds are pinned, though not each to its rule. Six others still fail |
| Suspects take turns for 7 samples before a first finding | Harmless jobs were named beside a slow dependency | None, and it is not shown to be enough |
| A task that an experiment has held for 30 s may be moved, which 304e949 had ruled out | Four simulator seeds | A planner test |
| Load-tested services keep 8% more idle CPU | Packings that broke | A planner test. The capacity model should know what a full host costs instead |
| Reserved work that hogs 0.3 cores for 3 s is marked idle | A Go service after a lost host | A unit test |
| Under the keeper, a job of unknown speed waits 4 s between runs | A paced sender | A model test, and the fault check |
| A kept host is preferred to one that has turned slow | A cell | None |
| Placement slows at 2,000 unconfirmed starts, and then gives a host four tasks at a time | The scale benchmarks | None |
| A writer's backlog counts as demand | A real writer | None |
| At an agent's stop, counting ends at a quiet moment in the last 15 ms | Requests counted twice | None that would notice its removal |
| No replica is vouched for while the keeper owes an exit | False rollouts | Only the fault check |
