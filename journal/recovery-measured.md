# Measuring recovery

[The manual](../docs/recovery.md) has every run of a6225ef4. This page has the earlier runs, and how far the events are tested.

## Earlier runs

The two builds ran alternately on six CPUs of a busy AMD EPYC virtual machine. The old one is 273a428. The new one is a debug build of c153bd16.
The rows marked 243ed8c3 are of a later release build, on a quiet machine, and did not alternate with the old one. Their three rounds ran at once, on eight CPUs each,
with `--events lost-zone,dead-host,scarce-room,returning-zone --parallel 4`.

| Event | Build | Seconds until it holds | Seconds until its replicas are right | Failed requests | Late requests |
|---|---|--:|--:|--:|--:|
| surge | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 2541, 2561, 2507 | 31510, 31924, 31579 |
| surge | new | 6, 7, 7 | 4, 3, 3 | 0, 0, 0 | 2675, 2020, 2412 |
| neighbours | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 21016, 21111, 21112 | 108800, 109374, 109377 |
| neighbours | new | 5, 17, 6 | 4, 3, 4 | 0, 0, 0 | 4503, 4317, 5745 |
| lost-zone | 0.3.0 | 17, 17, 18 | 27, 27, 27 | 871, 884, 814 | 0, 0, 0 |
| lost-zone | 243ed8c3 | 18, 18, 17 | 18, 18, 17 | 668, 659, 645 | 0, 0, 0 |
| dead-host | 0.3.0 | 20, 20, 20 | 17, 17, 17 | 150, 199, 152 | 3015, 3059, 3015 |
| dead-host | 243ed8c3 | 7, 7, 7 | 6, 6, 6 | 133, 133, 140 | 299, 351, 390 |
| scarce-room | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 2735, 2735, 2735 | 0, 0, 0 |
| scarce-room | 243ed8c3 | 18, 18, 17 | 17, 18, 17 | 520, 533, 516 | 0, 0, 0 |
| flapping-host | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 2205, 2117, 2135 | 247, 254, 256 |
| flapping-host | new | 26, 26, 27 | 26, 26, 26 | 615, 617, 636 | 60, 62, 143 |
| lossy-host | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 1, 1, 1 | 1069, 1064, 1109 |
| lossy-host | new | 15, 14, 17 | 16, 15, 16 | 0, 0, 0 | 153, 156, 232 |
| slow-host | 0.3.0 | >90, >90, >90 | >90, >90, >90 | 0, 0, 0 | 3237, 3242, 3258 |
| slow-host | new | 15, 15, 15 | 14, 15, 15 | 0, 0, 0 | 800, 819, 843 |
| returning-zone | 0.3.0 | 0, 0, 0 | >90, >90, >90 | 0, 0, 0 | 0, 0, 0 |
| returning-zone | 243ed8c3 | 0, 0, 0 | 1, 1, 1 | 0, 0, 0 | 0, 0, 0 |
| traffic-falls | 0.3.0 | 3, 2, 3 | >90, >90, >90 | 1, 1, 1 | 514, 494, 491 |
| traffic-falls | new | 0, 0, 0 | 70, 70, 70 | 0, 0, 0 | 0, 0, 0 |
| dependency-recovers | 0.3.0 | 0, 0, 1 | >90, >90, >90 | 0, 0, 0 | 53, 74, 25 |
| dependency-recovers | new | 1, 1, 1 | 71, 71, 71 | 0, 0, 0 | 7, 24, 45 |

The aims are 10 s for a surge and 30 s for a sick host. One `neighbours` run missed, with 17 s.
In an earlier trial on the same machine, `surge` took 32 s, `neighbours` 29 s and `traffic-falls` over 100 s. The cause is not known, and it has not come again.
Added replicas are meant to stay for a calm minute, which is most of the time in the last two events.

`--events unreachable-host` needs routers, so it has no old figure. In one run its replicas had moved after 13 s.

The old build's `returning-zone` took over 90 s here and 45 s in the later runs. We did not look for the reason.

## The events as fault runs

CI runs eight events with `--check`. `scarce-room`, `traffic-falls` and `dependency-recovers` were run with it twice, all three at once, on a debug build of fd37d92c.

| CPUs | Result |
|---|---|
| Four, shared with several compilers | All three failed. Agents reported that they were blocked, requests were late, and once no server answered |
| Four of their own | Every check passed. The replicas were right after 5, 71 and 73 s |

They stay out of CI. The last two take over two minutes each. `scarce-room` fills the hosts' memory while other clients ask for some, so its margin is not wide by construction.
It takes 5 s here and 17 s in the benchmark, probably because the fault run has routers that report the dead host.

## The events in the simulator

We believed that only the lossy host was missing. Scarce room and a piled deploy were missing too, and are now `--scenario scarcity`.
To see that the new checks can fail, we broke the planner:

| Break | Seeds that failed |
|---|---|
| No host counts as lossy | All 15 with a lossy host, of 36 |
| The least short service is served first | 24 of 24 |

Seed 911 of the default scenario fails on a6225ef4 with "blocked beside empty hosts". A version that promised less shrank its replicas from four cores to one, another job took some of the room,
and the version then failed. The rollback needs four cores twice, and says that it lacks them. That resembles PRO-10, but the version failed within 10 s, and the room went to a move that only spread another job's replicas. A replica that was lost meanwhile was not replaced.
The check measures the empty host against the failed version's size, so it does not show that the rollback would fit. Neither the check nor the planner was changed.
