# Measuring recovery

[The manual](../docs/capacity.md#timing-a-recovery) has the aims and the command. This page has the runs, all of builds before 0.5.0, and how far the events are tested.

Each event gets three servers, three relays and six hosts, as real processes. An open-loop client follows the endpoints and never retries. A promise holds from the end of its last bad second, if 16 good seconds follow.

## The latest runs

The command was `tailbound-lab bench recovery --beside OLD_TAILBOUND --rounds 3 --parallel 11 --limit 90 --warm-up 20`.
Both are release builds: the old one is 273a428, and the new one a6225ef4. Each round ran the old and then the new.
The three rounds ran side by side, on ten CPUs each of an otherwise idle 32-core AMD EPYC virtual machine.

| Event | Build | Seconds until it holds | Seconds until its replicas are right | Failed requests | Late requests |
|---|---|--:|--:|--:|--:|
| surge | old | >90, >90, >90 | >90, >90, >90 | 2617, 2600, 2560 | 31683, 31679, 31478 |
| surge | new | 4, 4, 6 | 3, 3, 4 | 0, 0, 0 | 1956, 1919, 2673 |
| neighbours | old | >90, >90, >90 | >90, >90, >90 | 21112, 21112, 21111 | 109375, 109378, 109373 |
| neighbours | new | 5, 4, 5 | 4, 3, 3 | 0, 0, 0 | 4432, 3332, 3914 |
| lost-zone | old | 17, 17, 17 | 27, 27, 27 | 1143, 858, 881 | 0, 0, 0 |
| lost-zone | new | 17, 17, 17 | 17, 17, 17 | 595, 639, 580 | 0, 5, 0 |
| dead-host | old | 20, 20, 20 | 17, 17, 17 | 188, 145, 120 | 3014, 3013, 3186 |
| dead-host | new | 6, 7, 8 | 5, 6, 7 | 114, 136, 167 | 289, 428, 512 |
| scarce-room | old | >90, >90, >90 | >90, >90, >90 | 2735, 2735, 2735 | 0, 0, 0 |
| scarce-room | new | 17, 17, 17 | 17, 17, 16 | 513, 513, 492 | 0, 0, 0 |
| flapping-host | old | >90, >90, >90 | >90, >90, >90 | 2093, 2071, 2067 | 260, 253, 224 |
| flapping-host | new | 27, 26, 27 | 26, 25, 26 | 656, 604, 652 | 61, 60, 63 |
| lossy-host | old | >90, >90, >90 | >90, >90, >90 | 2, 2, 3 | 1040, 999, 1039 |
| lossy-host | new | 16, 15, 16 | 15, 15, 16 | 0, 0, 0 | 162, 162, 157 |
| slow-host | old | >90, >90, >90 | >90, >90, >90 | 0, 0, 0 | 3262, 3274, 3257 |
| slow-host | new | 14, 15, 14 | 14, 14, 13 | 0, 0, 0 | 772, 784, 731 |
| returning-zone | old | 0, 0, 0 | 45, 45, 45 | 0, 0, 0 | 0, 0, 0 |
| returning-zone | new | 0, 0, 0 | 1, 1, 2 | 0, 0, 0 | 0, 0, 0 |
| traffic-falls | old | 3, 3 | >90, >90 | 1, 1 | 479, 527 |
| traffic-falls | new | 0, 0, 0 | 71, 72, 72 | 0, 0, 0 | 0, 0, 0 |
| dependency-recovers | old | 0, 0, 0 | >90, >90, >90 | 0, 0, 0 | 53, 51, 50 |
| dependency-recovers | new | 0, 1, 1 | 71, 71, 71 | 0, 0, 0 | 79, 28, 9 |
| unreachable-host | new | 0, 0, 0 | 13, 13, 13 | 0, 0, 0 | 0, 0, 0 |

The aims are 10 s for a surge, 25 s for a lost zone and 30 s for a sick host, and every run met them.
`dead-host` missed its aim of an extra replica within 5 s in two runs of three.
In `lost-zone` and `scarce-room` a service loses its only replica. With no router to report failed calls, it is down until its host is given up.
Added replicas are meant to stay for a calm minute, which is most of the time in `traffic-falls` and `dependency-recovers`.

One old run of `traffic-falls` is missing, since 92 requests were bad before its event.
`--events unreachable-host` needs routers, so it has no old figure, and the routed requests that it breaks are not counted.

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
