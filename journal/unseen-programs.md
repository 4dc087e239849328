# Programs that the controller had not seen

The controller was tuned on the lab's own workloads. This trial asked whether it holds promises, harvests and tells the
truth with other programs. It was model-run, from the manual and the public API, with its own client and without reading
the controller's code. Its scripts were not kept. The fixes were then made against these same programs, so only the
first build's results are a blind test.

## Method

| | Programs |
|---|---|
| Services | Flask under gunicorn, with and without a SQLite commit per request, and Node.js, each with its unchanged OpenTelemetry SDK. A Java 17 server on G1, which wrote OTLP JSON itself |
| Batch jobs | `xz`, `gzip`, a `gcc` loop, `dd` in five patterns, `stress-ng`, `iperf3`, and arrays of short tasks |
| Host | A VM with four AMD EPYC vCPUs and cgroup v1: three for tasks, one for the client, a server and a relay |
| Client | Open loop, Poisson arrivals, timed from the intended send. It was itself about 0.5 ms late at p99 |

Each run had five phases: the batch jobs with no services (5 to 15 s), the services alone, both under Tailbound (30 to
240 s, or 1,200 s), the services alone again, and the batch jobs under `cpu.idle` outside Tailbound (30 to 60 s). That last
one is called *static* below. It has no floor and no network class, so it is an upper bound on harvest.

Windows are pooled to 1,000 requests and harvest is capped at 1, as in [the benchmark](../docs/harvest.md). A target written
as 1.6x is that multiple of the p99 measured alone just before.

**These are single short runs.** A VM's speed drifted between phases: before the cap, `xz` under static priority scored
anywhere from 0.46 to 1.58. Differences of 0.2 in harvest mean nothing, and one bad window in 30 cannot be told from noise.

## Harvest and bad windows

The first build is 2624eb3, and the final one 4252e35. Harvest is per job, in the order named, with static's in brackets.
Alone, no service had a bad window, except one of 60 for Node.js at 1,500 a second, and one of 10 in the final run with
only a slow dependency.

| Service, requests a second, p99 target | Batch jobs | First: bad | Harvest | Final: bad | Harvest |
|---|---|--:|---|--:|---|
| Flask, 100, 50 ms; Node.js, 600, 25 ms | `xz`, `gcc` | 0 of 90 | 0.87, 1 (0.66, 1) | 0 of 72 | 0.89, 0.98 (0.46, 0.86) |
| Flask, 40, 1.6x; Node.js, 100, 100 ms | `gzip`, `gcc` | 0 of 21 | 0.94, 0.84 (0.99, 0.91) | 0 of 21 | 1, 1 (1, 1) |
| Java, 500, 50 ms | `xz`, `stress-ng --vm` | 0 of 75 | 0.91, 0.96 (1, 1) | 0 of 60 | 1, 0.85 (1, 0.90) |
| Node.js walking 16 MB, 200, 1.6x | `--stream`, `gzip` | **4 of 30** | 1, 1 (1, 1) | **1 of 30** | 1, 1 (1, 1) |
| Flask with a slow dependency, 200, 1.2x | `gzip`, `gcc` | 0 of 30 | 1, 1 (1, 1) | 0 of 24 | 0.98, 0.96 (1, 1) |
| The same with a commit, 100, 1.25x | small syncs, direct reads, `xz` | **2 of 15** | **0.27, 0.36**, 0.76 (0.74, 0.87, 0.85) | 0 of 15 | 1, 1, 1 (0.86, 0.96, 0.71) |
| SQLite, 100, 25 ms | small syncs, direct reads, `gcc` | 0 of 15 | 0.62, none, 0.78 (0.25, none, 0.80) | 0 of 12 | 1, 0.97, 0.96 (0.98, 1, 1) |
| SQLite, 150, 3x; Node.js, 300, 25 ms | `gzip` and direct writes in turn, `xz` | 0 of 70 | 1, 0.87 (1, 0.80) | 0 of 58 | 1, 1 (0.93, 0.77) |
| SQLite, 60, 25 ms | buffered writer, `xz` | 0 of 8 | 0.26, 1 (breaks) | 0 of 8 | 0.13, 1 (breaks) |
| SQLite, 150, 25 ms | four direct writers of 16 MB blocks, `gzip` | **1 of 34** | 0, 1 (breaks) | **2 of 171** | 0, 1 (breaks) |
| Node.js, 48 kB replies, 150, 30 ms, on a shaped 300 Mbit/s link | `iperf3`, `gzip` | 0 of 17 | 0.82, 1 (breaks) | 0 of 12 | 0.85, 0.99 (breaks) |
| Node.js, 600, 25 ms | an array of 70 ms `gcc` tasks | 0 of 30 | **18% of the CPU idle** (4%) | 0 of 20 | 3% idle (3%) |

Every service met its p99 over all requests under Tailbound. By the benchmark's rule of one point over the runs alone,
the two bold rows of the final build are misses. Static priority had no bad window in the cache row, and 1 of 6 in the first
build's row with a dependency and a commit. "None" is a reader that failed to start, for want of a library.

Run on the first build only, all with no cut:

| Service | Batch jobs | Bad | Harvest |
|---|---|--:|---|
| SQLite, 100, 3x, for 1,200 s | one direct writer of 1 MB blocks, `gzip` | 0 of 120 | 1, 1 (1, 1) |
| Node.js, 1,500, 2x; Java, 800, 818 ms | `xz`, `gcc` | 1 of 225 | 1, 1 (0.74, 1) |
| Node.js walking 4 MB, 100, 1.5x | `--stream`, `--vm`, `gzip` | 0 of 15 | 1, 0.86, 0.96 (1, 0.83, 1) |
| 48 kB replies, on a link that the agent did not shape | `iperf3`, `gzip` | 0 of 17 | 0.84, 1 (0.84, 1) |
| Flask, 100, 50 ms | an array of 0.4 s `gzip` tasks | 0 of 6 | 0.97 (1) |

One run was discarded: the 4 MB walk at 300 a second overloaded its service alone, which made its target 20 s.

## A service near its target

This was the worst loss. The service's own tail was 83% of its target, so a chance rise to 95% froze all three jobs. The
reader took 39 s to come back, and was cut again 20 s later. The syncing job was convicted on one burst and stayed frozen,
although the tail was no better without it. [False alarms](false-alarms.md) has the changes.

On 951a26d the jobs got 0.73, 0.73 and 0.77, against static's 0.69, 0.78 and 0.68. The 40-a-second row got 0.90 and 0.91,
against 0.92 and 0.90. But the first VM had lost 4% of its time to other tenants, and the later runs lost none and raised no
alarm. They do not show that a wrong verdict is now taken back.

## A writer that harms at any speed

The four direct writers move 2.7 GB/s, and under static priority 99.8% of the service's requests are late.

| Build | What the agent did | Bad seconds | Bad windows |
|---|---|--:|--:|
| 2624eb3 | Froze it after 0.9 s, and left it frozen | 3 of 241 | 1 of 34 |
| 951a26d | Started it low, and kept raising it through bad seconds | 11 of 101 | 3 of 14 |
| 951a26d | Settled at 31 MB/s, and only halved that as bad seconds went on | 12 of 91 | 3 of 12 |
| 778002e, two VMs | Froze it; held it to 62 MB/s | 2 and 2 of 101 | 1 and 0 of 14 |
| 285558c, two VMs | Froze it; held it to 87 MB/s | 2 and 1 of 91 | 1 and 0 of 12 |
| 4252e35 | 87 MB/s at 9 s, 3.9 MB/s by 18 s, frozen from 285 s | 19 of 1,201 | 2 of 171 |

The trial's first guess was that the freeze was hasty, since one writer of 1 MB blocks is harmless at 1.4 GB/s. That was
wrong: this job still broke windows at 31 MB/s, probably because a cap delays a large write and does not make it smaller.
Starting disk users low, which was added meanwhile, made this case worse until the search learnt to stop at a bad second.

The last row is the test of whether a cap settles. No event raised it after the ninth second, so it did not
swing. But it took 285 s to settle, and the rise itself cost three bad seconds, where one in 1,000
is allowed. Eight more came at 3.9 MB/s, and eight in the 915 s with the writer frozen. That is near this disk's own rate:
the harmless writer's run had 10 in 1,201. With no other host to go to, the job was evicted twice and placed there again, frozen.

The buffered writer's harvest depends on the VM's disk: on 778002e it was 0.74 on one and 0.12 on another, with no bad window.

## Is `holding` true?

These services have no batch neighbours. In the first two groups the handlers sleep, so those ran on a busy 32-core
machine. Each cell gives the client's share of late requests, where 1% is allowed, and the seconds shown as `holding`.

| Service | 2624eb3 | 951a26d | 778002e | 4252e35 |
|---|---|---|---|---|
| **Just over target, of 180 s, at 28 to 40 a second** | | | | |
| Flask, a few slow handlers | 1.4%, 39 | 1.5%, 8 | 1.5%, 0 | 1.3%, 4 |
| gunicorn's accept queue | 1.6%, 85 | 2.0%, 116 | 1.4%, 121 | 0.8%, 21 |
| gunicorn's thread pool | 1.8%, 60 | 1.7%, 110 | 1.1%, 81 | 0.5%, 144 |
| Java's thread pool | 1.5%, 114 | 1.0%, 135 | 1.1%, 108 | 0.6%, 58 |
| A blocked Node.js loop | 3.6%, 24 | 3.8%, 27 | 2.6%, 24 | 3.7%, 0 |
| **Far over, of 110 s** | | | | |
| gunicorn's accept queue | 7%, 14 | | | 21%, 0 |
| The two pools and the loop | 14 to 19%, 0 to 4 | | | 10 to 21%, 0 |
| **Targets of 2 to 9 ms, of 160 s and 146 s** | | | | |
| SQLite, 50 a second | 1.1%, 153 | | | 1.0%, 137 |
| Flask, 60 a second | 2.7%, 124 | | | 4.3%, 1 |
| Node.js, 200 a second | 1.2%, 152 | | | **2.8%, 116** |

The first build judged by its last few seconds, which at 40 a second hold almost no evidence. It also called services at
two or three times their target only `at_risk`; the final one shows them `broken` for 79 to 104 s of 110.
[The blind spot](blind-spot.md) has the changes.

Three of the final build's queueing runs fell under 1% late, so they do not test it. The test for that case is 778002e's.
There the late requests came in bursts: `holding` was shown after 20 s over target for 0 to 9 s of each run, and never for
the accept queue.

**One miss remains.** Node.js had a client p99 of 3.9 ms against a target of 3 ms, in 28 of 29 windows, and was mostly shown as
`holding`. Its spans start after the request is parsed, waits of a millisecond are too short to be sampled, and part of the
gap is the client's own. We concluded that such a target cannot be judged from the host, which [was wrong](request-timing.md).
In four of the final runs with batch work, the client also saw one or two pairs of bad seconds for which no floor was logged.
Its seconds are not the agent's, so the trial cannot say whether a floor was due.

## Smaller findings

| Found | Outcome |
|---|---|
| Tasks that end within 3 s never ran more than one to a core, and left a fifth of the CPU idle | Twice as many run at once |
| `why` said "307% of its target (0 of 447 requests missed it)", and gave a culprit's evidence from after the cut | It separates the handler from waits outside it, and quotes the tail at the level that hurt |
| `run --wait` said only "1 failed", for a missing program and for want of memory alike | Changed to name the reason; not retested |
| A service at a steady rate was resized 13 times in 20 minutes, by about a tenth of a core | Still so, and harmless here |

Every logged cut gave its measurements or its reason, with one gap. At 1,118 s of the long final run, an alarm was put down to
the frozen writer "when it ran faster", though it had finished no work since 240 s. `gzip` was "raised to full speed" 4 s later,
with no event for its cut.

The trial did not try services on several hosts, cgroup v2, Go, or the Java SDK.
