# Forty million spans again: coverage returns, and overstates one second

**Problem.** On 0.1.0, [the large run](forty-million-spans.md) had exact counts, but the outage's coverage never returned to 1.
[Two causes were mended](coverage-from-holes.md#the-outage-that-never-recovered) without a run of that size. Request timing and the
history on disk were new as well, and had no figures at 4,000 hosts.

## The run

One run, of a release build of 2ae87a4:

```sh
tailbound lab scale spans --tasks 12000 --rate 40000000 --seconds 600 --lag 75 --faults 45 --probe --spread machine
```

It had 31 AMD EPYC virtual machines of 8 cores, with cgroup v1. Twenty-five ran 160 agents each. Each server had one, six relays in two levels
shared two, and the checker had the last. Their network was tunnelled and slower than a real one, and their speeds can differ by a factor of two.
At 202 s three machines, or 480 hosts, were cut off for 45 s. Within 2 s of that the leader and a lower relay were killed. Both were started again at the healing.

**Every check passed.**

| | |
|---|---|
| Spans a second | 40,006,544; up to 44,805,816 while replacements ran too. 24.1 billion in all |
| Window readings, and those with the exact count, errors and requests over target | 316,800 of 316,800. The dead server missed 7,200 more |
| p99.9, against an exact sort | Within 1.08% |
| Tasks replaced; moved back afterwards | 1,437; 507 |
| The cut-off hosts' tasks all ran elsewhere after | 22 s |
| After healing: all hosts heard; the outage's counts exact; its coverage 1 at every server | 2.5; 12; 23 s |
| Windows with a coverage below 1 at the end, of all 180 services at all servers | 0 of 324,000 |
| Measurement age, the outage included: median; p99 | 1.0; 1.6 s |
| A guaranteed job admitted each second: median; p99; worst | 14; 25; 344 ms |
| 31 breaches, from the second window until the servers showed the throttle, at worst | 42 ms |

Coverage came back last on the restarted server. In the twelve services that we polled, the other two were whole 7.5 s after healing,
and that one after 17.5 s, though it had copied a peer's history at 6 s. We did not trace the difference.

The agents' machines were 42 to 81% idle, where those of run 7 were 10 to 35%. So this run says little about starved sources, the likely cause of that run's failure.

## What it costs

These come from `/proc`, over 170 s before the fault and 190 s at the end. The servers also answered the checker and the poller below.

| | CPU | Resident memory |
|---|---|---|
| An agent with its keeper, for three tasks and 10,000 spans a second, before the fault: the median machine; the range | 1.3%; 1.2-1.9% of a core | 61 MiB, of which 31 are private; 63 and 33 at the end |
| The leader | 0.51-0.66 cores | 236 MiB at most |
| A follower | 0.23-0.35 cores | 198 MiB at most |
| A lower relay, with about 1,000 hosts | 0.13-0.15 cores | 40-48 MiB |

The sources open no port, so the agent's figure leaves out the timing of packets. On 0.1.0 the leader took 0.4 cores and 176 MiB, but on other machines and without the poller.
Each server's history file took 44 MiB. The servers' memory was still rising by 4 to 5 MiB a minute at the end; ten minutes cannot show where that stops.

## The benchmark could not see an overstatement

It reads a window after 75 s, when everything has arrived. So a separate script polled twelve services of all sizes at each server, about every 0.75 s, for
windows of 1 and 5 s. It logged each change, and afterwards compared each coverage with the share of the final count that the reading held. A service's tasks all send at one rate.
Of 50,315 distinct readings, 23,677 were partial, and 390 claimed more than that share.

**101 of them are a fault.** All hold the last whole second before the healing. They came from every server and from seven of the services, were up to
7.3 points too high, and lasted about 5 s. Three claimed a coverage of 1 while 1.4 to 3% was missing. This is that second at the leader, for a service
that had 66 tasks in it, seven of them on hosts that were cut off:

| Seconds after healing | Tasks whose spans it held | Coverage |
|---|---|---|
| 1.0 | 59 | 59/66 |
| 2.2 | 59 | **59/61** |
| 6.6 | 64 | **1** |
| 7.2 | 66 | 1 |

The seven had been replaced, so they were told to stop as soon as their hosts were heard, and ended a second later. The second before this one stayed right throughout.

The cause comes from reading `feed/src/hub/rosters.rs`, and was [reproduced and mended later](coverage-from-holes.md#tasks-that-had-just-ended). A host that returns delivers its new seconds first, and its backlog some 6 s later.
A second is settled at the age of 4 s, and a host that has not closed it is charged with its *newest* list of tasks. By then that list was from a later second, and lacked the
tasks that had just ended.

**A wrong guess:** that the other 289 were faults too, since some stood for 30 s. They begin in the seconds when replacements started, or while replicas moved back, and the latter
are within 0.3 points. In those that we worked through, a new task was running and had not yet sent anything. Coverage is a share of tasks, and rightly counted it as heard.
