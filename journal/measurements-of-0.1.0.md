# The measurements of 0.1.0

Release 0.1.0 is commit a6806c9. These are the figures that its manual gave, each from the commit named beside it, or from
a6806c9 or a little before where none is named. [The baseline](baseline.md) is 6a8d3c5. The text is as it stood at the
release, so "present", "latest" and "since" mean then. The controller, request timing, sizing, batch placement and the latency
history have been replaced since: nothing here describes today's build. [docs/](../docs) has the methods and today's figures.

## Harvest

Harvest is the share of the possible batch work that gets done while promises hold.
`tailbound lab bench` measures it for Tailbound and six rivals, on real processes and cgroups.

**In the last full suite, Tailbound held every promise in all ten scenarios, `fleet` narrowly. In a single run of a later build, `fleet` broke one.
The search has changed since, and no fleet has been run on it.**
Side by side on the two fleets, it harvested 2.5 and 1.1 times as much as the best rival that held. Over nine scenarios it scored 0.86,
against 0.56 for the best rival.

### Later builds

Single runs, of which none was left out or repeated. Those at 8459452 had VMs of their own and seed 5. Those at faca828, which has the
[present rules for little slack](little-slack.md), had four cores of an idle machine and seed 12.

| Scenario | Commit | Seconds | Holds | Harvest | Bad windows of the worst service | The same alone | Cores taken by other tenants |
|---|---|--:|---|--:|--:|--:|--:|
| cache | faca828 | 90 | yes | 1.00 | 0 of 90 | 0 of 30 | 0.000 |
| crowded | faca828 | 240 | yes | 0.68 | 0 of 240 | 0 of 30 | 0.001 |
| crowded | 8459452 | 600 | yes | 0.75 | 1 of 200 | 0 of 30 | 0.003 |
| fleet | 8459452 | 600 | **no** | 0.92 | **8 of 600**, where 6 are allowed | 0 of 90 | 0.069 |
| fsync | 8459452 | 600 | yes | 0.50 | 0 of 414 | 0 of 62 | 0.000 |

- **In `fleet`, the cache-bound service broke.** Its client saw 8 to 12 ms against a target of 8, in eight seconds out of 17. Two other services slowed at the same
  time, and the fsync service had 15 bad windows of 90 with no batch work, so the machines were disturbed. But its hosts took the trouble for hiccups, and
  never applied the floor. The search then ignored a tail that stood at its target only at the port. That is mended, but may not have been the cause.
- **In `crowded`,** the lower harvest is the phase-changing job's, which kept 0.71 under a disk cap. One run cannot say whether the new rules cost that.
- **The cap settled.** In `fsync` the writer's cap was fixed within 7 s of its arrival, with no bad second, and stood for the rest of the run, but for one freeze and return of 2 s.

Short runs of `cpu` beside `floor` are too noisy to rank them. They lasted 60 s each, on four cores of an otherwise idle machine. Tailbound had no bad window.
0391ac5 is the last commit without request timing.

| Commit | Tailbound, by seed | `floor`, the same seeds |
|---|---|---|
| a9ba68d | 0.95 | 0.75 |
| 8459452 | 0.82, 0.93, 0.76 | 0.89 (one bad window), 0.94, 0.91 |
| 0391ac5 | 0.85, 0.90, 0.94 | 0.93, 1.00, 0.81 |

In `dependency`, one run of 240 s at 363c5c9 harvested 0.91, and `floor` 0.96 just after it on the same cores. Both held, Tailbound with one bad window in 134.

### The full suite

Three seeds of 600 s at commit 4252e35 (`spike`: 2,400 s, scored after the second spike). No run was left out or repeated.
The last three columns are shares of bad windows.

| Scenario | Holds | Harvest | Lowest run | Bad windows | Alone | Worst run and service |
|---|---|--:|--:|--:|--:|--:|
| cache | yes | 0.92 | 0.86 | 0.06% | 0.00% | 0.2% |
| cpu | yes | 0.99 | 0.98 | 0.00% | 0.00% | 0.0% |
| crowded | yes | 0.74 | 0.74 | 0.06% | 0.00% | 1.0% |
| dependency | yes | 0.92 | 0.90 | 0.00% | 0.00% | 0.0% |
| fleet | yes | 0.96 | 0.92 | 0.40% | 0.15% | 2.7% |
| fleet-day | yes | 0.94 | 0.94 | 0.21% | 0.41% | 1.5% |
| fsync | yes | 0.50 | 0.50 | 0.50% | 1.88% | 1.5% |
| network | yes | 0.89 | 0.89 | 0.00% | 0.00% | 0.0% |
| spike | yes | 0.97 | 0.94 | 0.25% | 0.05% | 1.6% |
| warmup | yes | 1.00 | 0.99 | 0.00% | 0.00% | 0.0% |

- **`fleet` is close.** Its fsync service had 24 bad windows of 1,800, and 25 were allowed. The worst seed had 16, and would not hold by
  itself. Most came in two stretches of under a minute, on hosts with no disk writer. The VMs may share a disk; we did not prove it.
- **A job that cannot move gets almost nothing.** The disk writer in `fsync` kept 1% of its work, and the buffered writer in `crowded` none.
- **No spike broke a second,** not even the first, because disk use starts low.

### Beside the rivals

Harvest, in brackets where a promise broke. The policies ran one after another on the same machines, for 240 s each with seed 4, at commit
6f95b75. That is one short run each, so differences under 0.1 are noise.

| Scenario | caps | floor | heracles | koordinator | kubernetes | static | tailbound |
|---| --: | --: | --: | --: | --: | --: | --: |
| cache | (0.93) | (0.75) | 1.00 | (0.99) | 1.00 | (0.90) | 1.00 |
| cpu | 0.88 | 0.97 | 0.86 | 0.92 | 0.94 | 1.00 | 0.92 |
| crowded | (0.94) | (0.61) | 0.01 | (0.99) | (0.88) | (0.96) | 0.73 |
| dependency | 0.98 | 0.98 | 0.00 | 0.99 | (0.92) | 1.00 | 0.92 |
| fleet | (0.66) | (0.76) | 0.35 | (0.73) | (0.81) | (0.90) | 0.89 |
| fleet-day | 0.82 | (0.83) | 0.74 | (0.91) | (0.93) | (0.94) | 0.92 |
| fsync | 0.50 | (0.45) | 0.02 | (1.00) | (0.93) | (0.87) | 0.50 |
| network | 0.87 | 0.88 | 0.83 | 0.87 | (0.81) | 0.88 | 0.87 |
| warmup | 0.99 | 1.00 | 0.95 | 0.94 | (0.96) | 0.99 | 1.00 |
| Mean score | 0.56 | 0.43 | 0.53 | 0.41 | 0.22 | 0.43 | 0.86 |

- The four brackets in `cache` are probably not the rivals' fault: other tenants took 0.04 to 0.18 cores during those runs, and none during the
  rest. Counted as holding, they would raise `caps` to 0.66 and `static` to 0.53.
- In `dependency` and `warmup` the rivals ran for 180 s on another VM, and Tailbound's figure is from the full suite. No rival ran `spike`.

![Harvest against the share of bad windows, for each scenario and policy](images/harvest-0.1.0.svg)

The dashed line is the mean of the runs without batch work.

| Aim | Measured |
|---|---|
| Every promise holds | Met in the full suite. **Missed** in the latest run of `fleet` |
| Within 0.05 of `floor` where that holds | Met in `network` and `warmup`, and just in `cpu`. At the limit in `dependency`: over by 0.01 across VMs, and on it side by side. **Missed** by 0.02 in three short runs of `cpu` at 8459452, and met in a later one |
| 0.85 on the fleets | Met |
| Twice the best rival that holds | Met in `fleet` and `crowded`. **Missed** in `fleet-day`, where fixed caps held, and on the other single hosts |
| A tenth of the bad windows of any rival that harvests as much | Met side by side in `fleet` (0 against 27%), `fleet-day` (0.1% against 25%) and `cpu`, `network` and `cache` (0 each). **Missed** in `crowded` (2.1% against 19%). In `fsync`, fixed caps did as well |
| 99.9% of windows good | Met in six scenarios. **Missed** in `fleet`, `fleet-day`, `fsync` and `spike` |

### Real programs

[A model-run trial](unseen-programs.md) put Flask, SQLite, Node.js and Java services beside xz, gcc, dd, stress-ng and iperf3, in 12
single runs on one host. Every overall p99 was met, and ten runs had no bad window. Two missed the one-point rule: a cache-bound service (1 of 30
windows) and SQLite beside four heavy writers (2 of 171). Jobs harvested 0.85 to 1, except two writers that break the promise under static
priority, which got 0.13 and 0. Fixes were made against the same programs, so only the trial's first round was blind.

### Hosts

Each host is a VM of its own with four AMD EPYC vCPUs (Linux 7.3, cgroup v1), so hosts share no
disk queue or link. Three CPUs run the tasks and the agent. The fourth runs the host's share of the
clients, at real-time priority, behind a 400 Mbit/s link shaped with `tc`, and on the first host also one server and one
relay. Tailbound runs with default settings and is told only the link's rate.

The VMs share physical machines with other tenants. Their speed varies by up to a factor of two,
and other tenants already take the last-level cache, so cache interference is weak here.

## Reaction time

From the moment that every request of a service starts to miss its target to the freeze in the kernel,
on a VM with four AMD EPYC vCPUs:

| Requests a second | Trials | Median | p99 | Worst |
|--:|--:|--:|--:|--:|
| 8,000 | 100 | 101 ms | 158 ms | 167 ms |
| 1,000 | 100 | 126 ms | 211 ms | 212 ms |
| 40 | 25 | 171 ms | | 416 ms |

Harm that makes only a few percent of requests late takes longer to tell from chance.

Run `cargo run --release --example reaction -- target/release/tailbound RATE TRIALS` as root. Most of
the time is the SDK's export delay, which the agent sets to 100 ms, and the 100 ms tick. A service that
overrides `OTEL_BSP_SCHEDULE_DELAY` is protected that much later.

## Request timing

Real programs ran under `tailbound dev` on three cores of a shared 32-core machine, with an open-loop client (`tailbound lab load`)
on a fourth. The state was read once a second, after 20 s of traffic. Each row is one run, and its last column another.
One request in a hundred may be late, and wrong answers are bold.

| Service, requests a second, p99 target | Late at the client | Late in spans | Seconds `holding` | The same without packets |
|---|--:|--:|--:|--:|
| Node.js, 200, 3 ms | 4.4% | 0.1% | 0 of 60 | 0 of 60 |
| gunicorn with two threads, 60, 70 ms | 1.6% | 0% | 0 of 60 | **24 of 60** |
| asyncio with two workers, 60, 70 ms | 1.5% | 0% | 0 of 60 | **60 of 60** |
| Java with a pool of two, 65, 70 ms | 1.7% | 0% | 0 of 60 | **60 of 60** |
| Node.js with two workers behind one HTTP/2 connection, 80, 70 ms | 15% | 0% | 0 of 60 | **60 of 60** |
| gunicorn's accept queue, 65, 50 ms | 16% | 0% | 0 of 40 | |
| asyncio, overloaded | 100% | 0.1% | 0 of 40 | |
| Node.js behind a full link | 100% | 0% | 0 of 20 | |
| Node.js sharing its CPU with a reserved job | 10% | 0.3% | 0 of 20 | |
| Healthy asyncio with untraced long polls | 0% | 0% | 60 of 60 | **0 of 60** |
| Six healthy services beside `xz`, which was never throttled | 0% | 0% | 360 of 360 | |

Seven Python `http.server` services then shared four cores with a busy loop, which was never throttled. Their clients were closed-loop, on
keep-alive connections. The target was p99 under 25 ms unless another is given, and this is one run.

| Replies | Late at the client | Seconds `holding` |
|---|--:|--:|
| Headers and body in two writes, which took 44 ms | 100% | 0 of 40 |
| The same for a few requests | 1.5% | 0 of 40 |
| The same for all, with a target of 100 ms | 0% | 40 of 40 |
| Two writes with `TCP_NODELAY` | 0% | 40 of 40 |
| One write, beside untraced long polls and untraced messages that stall | 0% | 40 of 40 |
| Streams of three events, the first of them held back | | 40 of 40 |
| 2 MB to slow readers | | 40 of 40 |

With 15 services taking 10,000 requests a second in all, timing adds about 0.7% of a core and 2 to 5 MiB to the agent there.
[The journal](request-timing.md) has the worse runs.

## Packing, sizing and herding

The host has four AMD EPYC cores, and the clients four others. A service *holds* if its client's p99 meets the target, 25 ms unless
stated, over all requests and in all windows but one in twenty. The 5 s after the step to the promised rate are not judged. Each figure is one run.

### Packing

`tailbound lab packing --declare 1x,0.25 --traffic none,pilot,trickle` submits services until one is refused, drives them all, and prints each
client's seconds beside the promise states shown. `1x` declares what the service was measured to use, alone at its promised rate. With `pilot`, the
first has its promised rate for 50 s before the others are submitted. With `trickle` each has a twentieth of it, the first for 50 s. The best packing
is the most that hold as plain processes, with no scheduler and no tracing. The mark is that all hold, and that 80% of the best packing is admitted.

At 8459452, on an otherwise idle 32-core VM, judged over 20 s:

| Request, and rate a second | Declared `cpu` | Traffic before | Admitted | Best packing | Outcome |
|---|---|---|--:|--:|---|
| 0.5 ms, 800 | Its use, 0.47 | None | 7 | 8 | Met |
| 2 ms, 220 | Its use, 0.50 | None | 6 | 6 | Met |
| 0.1 ms, 8,000 | 1, a little under its use | None | 3 | 3 | Met, with one bad window in 20 |
| Flask under gunicorn, 100, with a target of 100 ms | Its use, 0.48 | None | 6 | 9 | All held, **too few** |
| 0.5 ms, 800 | 1 | Trickle | 6 | 8 | All held, **too few** |
| Four programs in turn, none twins (`--mixed`) | Half and twice their use in turn | Trickle | 5 | 8 | All held, **too few** |
| 0.5 ms, 800 | 0.25 | None | 14 | 8 | **Broke** |

Flask's declaration includes its tracing, which the sweep leaves out. The trickle sized the 0.5 ms service at 0.60 cores, where full load gave 0.55.
The mix ended at a newcomer that declared twice its need. In the last row six of the seven oldest met their targets again, five of them within 13 s and one after 20 s. The other
eight stayed broken, and were shown so from the fourth second.

These rows are from 4252e35, on 8-core VMs over 30 s. The rule for trickles has changed since.

| Request, and rate a second | Best packing | Declared `cpu` | Admitted with no traffic | With a pilot | With a trickle |
|---|---|---|---|---|---|
| 0.5 ms, 800 | 9 | 0.25, 0.55 and 1 | **6, too few** at 0.55 | 8, 8 and 8 | |
| 2 ms, 220 | 6 | 0.25, 0.55 and 1 | **13, broke** at 0.25; 5 at 0.55 | 6, 6 and 6 | |
| 0.1 ms and an fsync, 1,500 | 15 | 0.1, 0.35 and 1 | **36, broke** at 0.1; **10, too few** at 0.35 | | **8, 8 and 8, too few** |

A trickle overstates Node.js about twofold, and gunicorn by a third: see [the runs on a busy machine](sizing-from-a-trickle.md).

### Sizing

At 4252e35, on 8-core VMs over 30 s. `tailbound lab sizing` lets a service run for a minute beside batch work, then gives the rest of its host's budget to a
reserved job that never idles. With `--greedy` that job has a thread on every CPU. All seven held, with a reservation
within 1.5 times the smallest CPU set that holds.

| Request, and rate a second | Declared `cpu` | Neighbour | Reserved | Smallest CPU set | Client p99 on the full host |
|---|---|---|---|---|---|
| 0.1 ms, 8,000 | 0.2 | | 1.05 | 1 | 1.3 ms |
| 0.5 ms, 3,000 | 0.5 | | 1.75 | 2 | 3.9 ms |
| 0.5 ms, 3,000 | 0.5 | Greedy | 1.69 | 2 | 6.4 ms |
| 0.5 ms, 1,400 | 4 | | 0.86 | 1 | 3.7 ms |
| 0.5 ms, 1,400 | 4 | Greedy | 0.79 | 1 | 3.2 ms |
| 2 ms, 500 | 0.25 | Greedy | 1.10 | 2 | 17 ms |
| 0.1 ms and an fsync, 4,000 | 0.2 | Greedy | 0.90 | 1 | 1.8 ms |

### Herding

`tailbound lab herding` submits 200 jobs in one second to six hosts, two of which have just become busy and report late.
In 8 runs at 4252e35, with lags of 2 and 5 s, guaranteed and best-effort jobs, and with and without the leader killed halfway, every
job ran, none landed on a hot host, and each of the other hosts got 49 to 51. Three of them were repeated at 8459452, and two at 4ae2ce8, with the same result.

## Scale

All figures are from release builds on AMD EPYC virtual machines with cgroup v1, with TLS and fsync on.
Each benchmark checks its answers while it runs, and exits with 1 if any is wrong. The journal has the
earlier and worse runs. Runs with hollow hosts are *simulated*: the servers, relays, connections and protocol are real,
but no task runs.

### The load

`tailbound lab scale` makes it uneven:

- 15 service tasks a host. For 4,000 hosts that is 900 services, from about 3,700 replicas down to one.
- Half of all batch jobs are one task. The rest have a Pareto tail up to 5,000, and run for 1 to 20 s.
- Four of 32 clients send half of the writes. One write in 50 is repeated under its key, and one job in 50 is stopped.
- Every 90 s, 3% of the services are redeployed at the same moment.

### A whole fleet on one machine (simulated)

Three servers, two levels of relays and the hollow hosts, each host with its own connection and about 15
sketches a second. During a run two relays are killed, one is paused and the leader is killed twice, for
10 s each. One run of each size:

```sh
tailbound lab scale soak
tailbound lab scale soak --hosts 20000 --relays 8 --seconds 690
```

| | 4,000 hosts | 20,000 hosts |
|---|---|---|
| Commit, machine and length | 5870183, 12 cores of a machine with fault runs on the rest, an hour | 4252e35, 24 cores of a machine with other work, 11.5 minutes |
| Service tasks, and the time until all ran | 60,000 in 2.6 s | 300,000 in 21 s |
| Batch tasks submitted, and ended, a second | 2,000 and 1,997 | 10,000 and 9,737 |
| Batch tasks, each of which succeeded once | 7,200,006 | 6,902,676 |
| Latency windows found exact | 417,408 | 74,617 |
| Measurement age at the leader, p99 / worst | 1.63 / 1.79 s | 1.94 / 2.46 s |
| The same while a relay is dead | 1.59 / 1.70 s | 1.98 / 2.77 s |
| While a relay is paused | 1.63 / 2.06 s | 1.94 / 2.36 s |
| Just after a failover | 1.63 / 1.74 s | 1.89 / 2.00 s |
| Submitting a batch job, p50 / p99 | 6.2 / 25 ms | 8.6 / 264 ms |
| A deploy within a storm, p50 / p99 | 27 / 264 ms | 328 / 1,202 ms |
| Leader, at the end | 1.4 cores, 523 MiB | 2.5 cores, 1,760 MiB |
| A follower | 0.5 cores, 443 MiB | 1.1 cores, 1,501 MiB |
| A server's disk | 104 MiB | 305 MiB |
| A relay, with 1,000 and 2,500 hosts | 0.36 cores, 49 MiB | 0.75 cores, 135 MiB |

No window was wrong or short. In mid-run one may be short if its coverage says so; the final sample must be exact.
The services promise p99 only, and their p99.9 is compared too.

The run at 20,000 hosts predates the present, smaller latency history and the planning of deploys
outside the admission lane.

#### Memory and disk

From minute 15 on, the soak compares the first and last five-minute medians of each server and relay, for as long as it
keeps its process and role. It fails if one rises by more than 5%, or by 10 MiB where that is more.
**In the hour's run, every server's memory and disk stayed within that bound, one disk only just. One relay's memory did not, so the soak exited with 1.**

| Node | Minutes | Memory, MiB | Disk, MiB |
|---|---|---|---|
| The follower that ran throughout | 15 to 60 | 425 to 441 | 93 to 103 |
| A follower restarted at minute 20 | 25 to 49 | 434 to 436 | 98 to 102 |
| The leader elected at minute 20 | 25 to 49 | 497 to 517 | 98 to 102 |
| Each of five relays | 15 to 60 | 40-49, rising by at most 8 | |
| A top relay that stood by | 15 to 60 | **25 to 39** | |

- **That relay took one step.** It stayed at 25 MiB until its peer was killed at minute 30, carried the fleet for a while, and read 39 at every fifth minute from 40 on.
- **The servers' rise is mostly the snapshot's.** Idempotency keys are honoured for a day, and with the events they add
  about 12 MiB an hour at this load, to memory too. Events reach their limit in about an hour, and keys in about four. The log's file took 67 to 68 MiB
  at minutes 22 and 32.

The run at 20,000 hosts was too short to judge, and its memory was still rising.

### 4,000 real agents and 40 million spans a second

```sh
tailbound lab scale spans --tasks 12000 --rate 40000000 --seconds 600 --lag 75 --probe --spread machine
```

One run, at 8459452. Twenty machines of 4 cores each ran 200 agents, labelled with the machine's name. The agents ran 12,000 real tasks in
180 services, which exported OTLP over HTTP and opened no port. The three servers shared another machine, and six relays in two levels one more.
The network was tunnelled, and slower than a real one. At 197 s the leader and a relay were killed and two machines were cut off,
all at once and for 45 s. Their hosts had the label `cut-off`; the benchmark fails if any other is given up.

Each task logs which seconds it sent. Every window is read 75 to 95 s later, or 10 s after the end, at every server that is up, and compared with the sum
of the tasks that really ran in it. **Every count was exact, but two of the benchmark's other checks failed, so it exited with 1.**

| | |
|---|---|
| Spans a second, for 600 s | 40,006,544; up to 44,031,133 while replacements ran too |
| Window readings, and those with the exact count, errors and requests over target | 313,200 of 313,200 |
| p99.9, against an exact sort | Within 1.08% |
| Tasks replaced; moved back afterwards | 1,209; 477 |
| The cut-off hosts' tasks all ran elsewhere after | 26 s |
| After healing | The hosts were heard in 2 s. The outage's windows were exact when first read, 33 to 93 s after |
| Measurement age, all hosts and the whole run, the outage included: median; p99 | 1.1; 2.1 s |
| A guaranteed job admitted each second: median; p99 | 6.5; 22 ms |
| 29 breaches, from the second window until the servers showed the throttle, at worst | 735 ms |
| Jobs lost, budgets exceeded, placements on data over 3 s old, other hosts given up | None |
| Idle CPU of the machines that stayed in touch: each one's mean; the least in any 5 s | 10-35%; 1% |
| Leader; follower; lower relay | 0.4 cores and 176 MiB; 0.2 and 139; 0.1 and 49 |

The two failures, whose causes are since fixed:

- **Coverage did not return to 1 for all of the outage.** 6,371 of the 108,000 windows, spread over the whole run, kept a
  coverage below 1 although their counts were exact: 0.96 at the least in the largest service, and 0.83 in any.
  A task whose spans came over 2.5 s late was marked so for good. The likely cause is starved sources on the two busiest machines.
- **One replica's place sent nothing for one second of a move.** Its replacement had been placed 4 s before it was stopped. But the source, on the
  busiest machine, was 4 s behind, and dropped that backlog at SIGTERM. No span that was sent was lost.

**The large run has not been repeated.** On one machine, `--local 100 --tasks 300 --rate 1000000 --seconds 105 --lag 75 --faults 45 --spread machine` passes every check
while sources and agents are repeatedly paused, including one that the outage's counts are exact within 60 s of healing. Of the large runs, only one at c48c5a8 measured that
bound, at 4 s. [The journal](forty-million-spans.md) has the earlier runs.

### A burst of batch work (simulated)

`tailbound lab scale burst`: 200,000 tasks in 2,600 to 3,600 jobs, on top of the services. The clock runs from the first
submission until the last task's host has confirmed it. Three seeds on 32 cores, in turn with [the baseline](baseline.md), 6a8d3c5.

| Hosts | Commit | Tasks placed a second, median and range |
|---|---|---|
| 4,000 | 4252e35 | 49,700 (44,500-50,100) |
| 4,000 | 6a8d3c5 | 18,600 (16,100-21,800) |
| 20,000, with `--relays 8` | 4252e35 | 27,100 (25,200-27,100) |

### One agent

`tailbound lab scale spans --local 1 --tasks N --rate R --seconds 90` on 4 cores, with real processes exporting OTLP over
HTTP. The figures are the whole agent's, over the 10 s periods of one run each, at 8459452. Every window was exact.

| Spans a second | Tasks | Share of a core | Memory |
|---|---|---|---|
| 10,000 | 15 | 1.8-2.1% | 38 MiB |
| 200,000 | 100 | 12-15% | 71 MiB |
| 200,000, and a flood (`--flood 3`) | 100, and 3 that send as fast as they can | 100-110% | 79 MiB |

Those tasks open no port, which spares the agent its watch on sockets and packets. With 15 replicas of `lab service --kind reply` answering 10,000
requests a second from `lab load`, it took 3.9-4.5% of a core and 49 MiB over 50 s.

The last two runs had `--probe`, which has a service breach its promise. The host admitted one such service in each. The servers showed it as throttled
408 ms after the second bad window, and 412 ms beside the flood. Tracing has the receiver's own figures.

**On an overloaded machine** spans come late, but land in the right window. With 30 agents and 600,000 spans a second on 2 cores, beside
700 busy loops, a host's data was up to 69 s old, and all 720 windows were exact when read 200 s later. Read after 70 s, in another run, 141 were
still short, and their coverage said so. That is a dev build of 4d5f23e; [the journal](fleet-time.md) has the method.

## Admission and the API

What clients wait for, measured on one 32-core AMD EPYC virtual machine that ran everything: three servers with their logs
on its disk, two levels of relays, the hosts and the clients. **The hosts are simulated:** they speak the real protocol and
start no processes. The API is plain HTTP on loopback. Figures are from commit 8459452 unless stated.

```sh
tailbound lab scale api --hosts 4000 --seconds 10 --snapshots 2 --samples 3 --failovers 2 --operations
tailbound lab scale api --hosts 20000 --relays 12 --top-relays 3 --seconds 10 --snapshots 1 --samples 3 --operations
```

The fleet holds 15 service tasks a host. Guaranteed jobs of one to five replicas arrive at Poisson times from 1,000 clients,
and each is stopped 2 s later. A job is timed from its sending to its committed answer, whose placements and ages are checked.

| Term | Means |
|---|---|
| Light | 20 admissions a second, from clients that are connected. A p99 rests on only about 200 requests |
| Unconnected | The same for 5 s, from clients that must first find a server and connect |
| Busy | 500 admissions and 500 stops a second, beside one batch task a second for every two hosts |
| Snapshots | Busy, from the start of a snapshot until 1 s after its end. The benchmark pads the log to bring one on |
| Deploys | Busy, while the largest service, of thousands of replicas, is restarted and then rolled back |
| Apart | With `--server-cpus 16`, which keeps the simulated hosts and the relays off the CPUs of the servers and clients |

### Admission

A range covers three runs, and a single figure is one run.

| Hosts | Load | p50, ms | p99, ms | Worst, ms | Aim for p99 |
|---|---|---|---|---|---|
| 4,000 | Light | 3.9-4.1 | 7.6-9.0 | 11 | 5: **missed** |
| | Unconnected | 4.5-4.6 | 6.9-12.2 | 14 | 5: **missed** |
| | Busy | 5.1-5.4 | 9.6-10.2 | 16 | 20: met |
| | Snapshots | 5.8 | 10.9 | 12 | 20: met |
| | Deploys | 5.4 | 21 | 65 | |
| 20,000 | Light | 4.3-4.6 | 9.8-13.9 | 15 | 5: **missed** |
| | Unconnected | 5.5-6.1 | 12.4-18.3 | 18 | 5: **missed** |
| | Busy | 6.8-6.9 | 18.0-21.9 | 35 | 20: **missed** in two runs of three |
| 20,000, apart | Light | 4.3-4.7 | 11.7-14.8 | 24 | 5: **missed** |
| | Busy | 6.0-7.4 | 13.9-16.5 | 36 | 20: met |
| | Snapshots | 7.2 | 18.4 | 26 | 20: met |
| | Deploys | 6.1 | 18 | 79 | |

The machine shares its hardware, and this was a quiet one. On another of the same kind, an earlier build of the same design was about
a third slower at every stage.

Large deploys have these costs:

- Changes to services of over 256 replicas are planned one at a time, beside other writes. One that waits 4 s for its turn gets a 503.
- Every write waits while such a change is applied, which is the worst case in the table.
- Other writes also wait for its planning, about 0.1 s more, if it is an automatic rollback, or if one of the service's tasks ends meanwhile.

### Failover

From the leader's end to the next guaranteed admission, at 4,000 hosts under the busy load. The aim is 1 s.

| The leader is | Two trials, s | Worst of nine trials at commit 4252e35, s |
|---|---|---|
| Killed | 0.67, 0.77 | 0.87 |
| Paused | 0.64, 0.71 | 1.04: missed |

### Beside kube-scheduler

`scripts/compare-kube-scheduler` ran three times on another machine of the same kind: Kubernetes 1.34.3, three members of
etcd 3.4.16, 4,000 fake nodes, 20,000 pods already placed, and the scheduler's client limits lifted. Compare its figures with
those for connected clients at 4,000 hosts above.

| | kube-scheduler |
|---|---|
| p50 at 20 a second | 10.5-12.5 ms |
| p99 at 20 a second | 16.6-20.3 ms |
| Admission resumes after `kill -9` of the leader | 16.6-17.5 s |
| A burst of 20,000 (for Tailbound, see performance) | 447-452 pods a second |

A pod is timed from its creation to its binding, as seen on a watch. It failed over when idle, and its time is mostly its
default 15 s lease, which can be shortened.

### Routes and commands

The median of three calls to a follower beside batch churn, in ms, from one run. The column for 10 hosts is from commit 4252e35.
A job here is the largest service, of thousands of replicas in the two large fleets. Lists are one page.

| Route | 10 hosts | 4,000 | 20,000 |
|---|---|---|---|
| An accepted write to a small job, a host or a token | 2.4-3.1 | 2.4-5.6 | 3.1-6.9 |
| Setting or deleting a secret | 2.1-2.6 | 3.3-3.9 | 9.6-9.8 |
| A refusal that must look at every host | 2.9 | 8.3 | 32 |
| `plan` | 1.0 | 1.5 | 2.1 |
| `health`, `cluster`, `tokens`, `secrets`, `join-tokens`, `openapi.json` | 0.5-1.3 | 0.7-1.2 | 0.6-2.7 |
| `jobs`; one job | 1.0; 1.0 | 20; 8.8 | 9.4; 18 |
| `latency` | 1.0 | 1.8 | 2.6 |
| `endpoints` | 0.8 | 7.2 | 11 |
| `logs` | 7.4 | 8.4 | 12 |
| `why` | 0.9 | 12 | 21 |
| `hosts`; one host | 0.8; 0.9 | 4.8; 31 | 6.2; 58 |
| `events`; the last of one job | 1.4; 1.0 | 2.0; 2.0 | 3.9; 2.4 |
| `discovery/traefik`, every job | 0.9 | 18 | 86 |
| `discovery/prometheus`, every job | 1.0 | 47 | 350 |
| `fleet` | 1.4 | 26 | 100 |
| `/metrics` | 1.6 | 48 | 242 |
| `cluster/snapshot` | 3.4 | 72 | 321 |

Commands are timed as whole processes, and read every page.

| Command | 10 hosts | 4,000 | 20,000 |
|---|---|---|---|
| `apply`, `plan`, `scale`, `restart`, `stop` | 8.6-10 | 11-15 | 11-14 |
| `events`, `cluster members` | 8.4 | 7.9-11 | 12 |
| `logs` | 13 | 18 | 129 |
| `status`; `status JOB` | 7.9; 9.6 | 50; 38 | 195; 54 |
| `why` | 7.6 | 35 | 89 |
| `hosts`; `host show` | 7.6; 7.9 | 69; 59 | 314; 77 |
| `top --json` | 6.9 | 38 | 141 |

`fleet`, `/metrics` and unfiltered discovery visit every service task, and reading one host rehearses its drain. Large reads run on
at most half of a server's cores, apart from the threads that carry writes. After a restart, a server's first search of the events
by job or host also has to index them.

### Operations

One call to a follower, beside batch churn; the restart and the rollback also run under the busy load. The column for 10 hosts is from
commit 4252e35, without that load. "Done" is when the rollout is complete, the host is empty, or every service is whole again. It is
polled every 0.2 s, and the last check reads the whole list of jobs.

| Operation | | 10 hosts | 4,000 | 20,000, apart |
|---|---|---|---|---|
| `restart` the largest service | Answered, ms | 4.1 | 184 | 181 |
| | Done, s | 20 | 22 | 30 |
| `rollback` it | Answered, ms | 4.0 | 146 | 197 |
| | Done, s | 8.5 | 17 | 29 |
| `drain` a host | Answered, ms | 2.9 | 3.3 | 6.7 |
| | Done, s | 5.3 | 6.2 | 9.1 |
| `forget` a host | Answered, ms | 3.0 | 4.1 | 8.1 |
| | Done, s | 0.2 | 0.5 | 3.4 |
| Remove a follower | Answered, ms | 19 | 14 | 14 |
| Then remove the leader | Answered, ms | 29 | 32 | 33 |

## The span receiver

From `cargo bench -p tailbound-ingest` on an idle 32-core AMD EPYC virtual machine: the median and range of three 2 s
runs. The receiver is a process of its own that fills real sketches, and its CPU time includes the kernel's. Spans have
ten attributes, and every run checks the count.

| Transport | Million spans per CPU-second, batches of 512 | Batches of 8 |
|---|---|---|
| HTTP, protobuf | 3.55 (3.32-4.00) | 0.36 (0.34-0.39) |
| gRPC | 2.51 (2.30-2.64) | 0.19 (0.17-0.20) |
| HTTP, protobuf, gzip | 1.71 (1.56-1.73) | |
| HTTP, JSON | 0.52 (0.50-0.53) | |

| Load, each task exporting every 200 ms | Share of a core | Peak memory |
|---|---|---|
| 10,000 spans a second from 15 tasks, HTTP | 1.3% (1.2-1.5) | 13 MiB |
| 200,000 from 100 tasks, HTTP | 10.0% (9.9-10.2) | 27-29 MiB |
| The same, gRPC | 14.6% (14.2-15.7) | 18-20 MiB |
| The same, JSON | 61% (57-62) | 25-27 MiB |

Beside a task that floods it with the largest exports on 64 connections, the 15 tasks' exports took 0.4 ms at the median
and 237 ms at worst, and memory peaked at 88 MiB. These figures are the receiver's alone, not the whole agent's.

## Consensus

Three replicas in one process on a VM with 8 AMD EPYC cores, over TLS on loopback, sharing one ext4 disk. Ranges cover three
runs of `cargo bench -p tailbound-consensus`.

| Load | A second | p50 | p99 | Worst |
|---|---|---|---|---|
| 1 writer of 256 B | 980-1,180 | 0.8-1.0 ms | 1.2-1.4 ms | 3.5 ms |
| 2 writers of 20 kB | 1,170-1,220 | 1.6 ms | 3.2-6.0 ms | 17 ms |
| 256 writers of 256 B | 96,000-115,000 | 2.1-2.5 ms | 5.0-6.9 ms | 37 ms |
| 1 writer of 300 kB, through snapshots of up to 330 MiB | | 5.0-5.2 ms | 26-48 ms | 160 ms |
| 1 reader at a follower | 2,800-3,200 | 0.3 ms | 0.4-0.5 ms | 3.0 ms |
| 256 readers at a follower | 400,000-454,000 | 0.5-0.6 ms | 0.8-0.9 ms | 27 ms |
| A leader's stop to the next commit, 120 times | | 692-705 ms | | 813 ms |
| A restart to its first read, 120 times | | 22 ms | | 76 ms |

An emptied server took in a snapshot of 307-331 MiB in 2.5-2.8 s, with no election, while writes stayed under 58 ms. The
benchmark's state machine is a list of strings; the ledger takes longer to apply and to encode.

## TLS

A connection costs 0.74 ms of CPU to set up and 22 KiB while idle, both ends together. That is from
`cargo bench -p tailbound-transport` with 9,968 connections on an AMD EPYC virtual machine; three runs were within 2%.

## Fault runs

Release builds, on AMD EPYC VMs with cgroup v1. Every run kept the five guarantees. Both runs of e633cae passed all ten checks, and no node
logged a panic. They cover 29 of the 41 faults; the last full runs are of 5870183. **Two runs of earlier commits failed `latency counts`:**

- **Seed 522, on 5870183.** One window of the lossy counter had 994 of 1,000 spans at a coverage of 1, for good.
  [The cause](promise-check.md#the-second-in-which-an-agent-wakes) is fixed in 12d74b6, with a regression test. The same command passed on e633cae,
  but a seed does not repeat the timing that it needs.
- **Ten machines, on 8459452.** For about 2 s, one server overstated the coverage of four windows.
  [The cause](promise-check.md#coverage-after-a-copy) is fixed in 363c5c9, with a regression test. No later commit has run on separate machines.

| | Seed 522 | Seed 601 | Seed 501 | Seed 502 | Seed 521 | Seed 522 | Ten machines |
|---|---|---|---|---|---|---|---|
| Commit | e633cae | e633cae | 5870183 | 5870183 | 5870183 | 5870183 | 8459452 |
| Servers | 5 | 3 | 3 | 5 | 3 | 5 | 3 |
| Faults | Four rounds of `agent-stutter`, `log-wrap`, `relays-crawl` and `pile-up` | [27 short ones](promise-check.md#after-the-fixes) | All 40 but `host-busy` | The same | Four rounds of `agent-stutter`, `log-wrap`, `relays-crawl` and `pile-up` | The same | 7 minutes, with real power cuts, clock steps and a 60 s split |
| Checks passed | 10 of 10 | 10 of 10 | 10 of 10 | 10 of 10 | 10 of 10 | **9 of 10** | **9 of 10** |
| Jobs acknowledged; refused | 10,837; 11,938 | 11,035; 11,631 | 32,297; 35,873 | 34,497; 36,851 | 9,115; 12,275 | 10,305; 11,491 | 14,541; 9,053 |
| Of those, lost or appeared later | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Requests on a minority side; slowest 503 | None | 1,003; 3.28 s | 17,976; 3.01 s | 20,809; 4.00 s | None | None | 2,806; 3.01 s |
| Operations linearized | 59,435 | 67,412 | 190,868 | 182,802 | 58,301 | 56,015 | 85,478 |
| Placements; oldest data | 12,199; 3.000 s | 14,884; 2.997 s | 43,311; 2.996 s | 40,768; 2.998 s | 12,515; 3.000 s | 11,091; 3.000 s | 20,469; 2.970 s |
| Breaches; those that met a hog at full speed | 36; 13 | 39; 16 | 120; 98 | 118; 75 | 36; 19 | 34; 15 | 41; 40 |
| First slow answer to throttle: median; worst | 0.27; 0.90 s | 0.23; 2.00 s | 0.25; 0.32 s | 0.26; 0.31 s | 0.26; 0.47 s | 0.27; 1.06 s | 0.25; 0.30 s |
| Guaranteed and reserved processes watched; disturbed | 6,731; 0 | 10,734; 0 | 32,588; 0 | 31,279; 0 | 7,059; 0 | 6,347; 0 | 16,517; 0 |
| Versions of one job; jobs that kept exiting; wrong answers about either | 100; 242; 0 | 97; 271; 0 | 317; 813; 0 | 319; 777; 0 | 91; 225; 0 | 86; 223; 0 | 140; 354; 0 |
| Latency windows; cut short by a crash | 393; 0 | 435; 2 | 1,317; 2 | 1,301; 2 | 393; 0 | 371; 0 | 449; 3 |
| Windows held up by a brief pause; left uncovered | 62; 0 | 10; 0 | 16; 0 | 20; 0 | 64; 0 | 57; 0 | Not checked |

The seeded runs had eight cores each, on one machine that also ran other work. The ten machines had one or two each.
On earlier builds, the slowest throttle took 2.18 s and the slowest 503 took 4.28 s. `host-busy` was last run on 48f246e, where three rounds of it
and of `agent-stutter` passed on a VM of their own. The journal lists [every run](promise-check.md).

**Failover.** From a leader's death to the next admitted promise took at worst 0.81 s in 20 kills (median 0.70 s), and 0.84 s in 20
silent deaths (median 0.73 s). That is on 48f246e, under the fault run's light load, on one VM with 4 cores:
`tailbound lab chaos --faults leader-kill,leader-vanish --rounds 20`. With 4,000 hosts it takes longer.

**The check can fail.** It caught each of the six [planted bugs](../crates/lab/chaos/planted) in its first run, with three servers. They were planted in
3326ced, which differs from 5870183 only in the lab, tests and documents.

| Bug | Rounds | Showed as |
|---|--:|---|
| Acknowledgement before `fsync` | 8 | 75 violations of `durability` |
| No restart gate | 2 | 5,533 violations of `durability` |
| Budget checked only in the planner | 3 | A host at 260% of its budget |
| Age from the host's wall clock, which can escape a single round | 3 | Data "85 ms old" from a host that was silent for 3.2 s |
| The throttle needs the leader | 2 | A hog at 96% of its speed, 5 s after the second bad window |
| A vouch despite dropped spans | 1 | 476 of 1,000 spans at a coverage of 1 |

## The simulator

Seeds 0 to 99,999 at commit 5870183 simulate 106 days, with 419,377 elections and 23.6 million entries, and
check 1,974,807 measurement ages and 617,786 throttles. No seed breaks a guarantee. **Seed 48703 failed to converge**, because a harmless job stayed capped.
With the fix, at 4ae2ce8, that seed and seeds 0 to 24,999 pass; the rest were not run again.

## The walk-through

One run on six two-core virtual machines with cgroup v1 and no systemd, at 150 requests a second through Traefik 3.7.
Late means over 50 ms.

| Step | Requests | Failed | Late | p99 |
|---|---|---|---|---|
| Steady | 3,052 | 0 | 0 | 20 ms |
| Batch work | 6,823 | 0 | 92 | 52 ms |
| Good deploy | 5,297 | 0 | 39 | 27 ms |
| Bad deploy | 6,072 | 0 | 315 | 93 ms |
| Drain | 4,542 | 0 | 0 | 18 ms |
| Server replacement, then a restart of the service | 6,823 | 0 | 0 | 17 ms |

Beside the batch work the client missed the target, with 1.3% late where 1% is allowed. Its time includes Traefik and
the network, which a promise does not. A bad version is found by serving real requests, so it costs some late ones.
