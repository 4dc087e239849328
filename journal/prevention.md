# Preventing harm from writers and streamers

## The problem

Beside a service that syncs, a writer kept under 5% of its speed, and the promise still broke. The only knob was a cap on bytes a second. The kernel lets a tenth of a second of that
through at once, and on cgroup v1 it does not reach the flusher's writes at all. But the service waits for the queue's length, whatever the rate.

## Options for the disk

| Option | Outcome |
|---|---|
| A scratch disk for each task, on a loop device with a short queue | Not built. A prototype kept 20 to 33% of the writer's speed, and covered direct writes too. But it misses files outside the task's folder, needs an image of a fixed size, and slows jobs on hosts with nothing to protect |
| `io.cost` | Not used: it is set in the root cgroup, which is not the agent's |
| `io.latency` | Not tried: the development kernel lacks it |
| Rewriting the blkio cap at every kernel tick, to release small credits | Not tried. As far as I could reason, it depends on how each kernel version carries debt over |
| **Paced writeback** from the agent | Chosen. It covers any file, on both cgroup versions, and costs nothing where no service waits for the disk |

`fanotify` names the files, since polling `/proc` misses one that is written and closed within a millisecond. That needs root, so an agent without root still has only the cap.
The flusher polls `cachestat` and does not wait in `sync_file_range`, because that wait marks a write error as seen, and a job that opened the file later to sync it would miss the error.
Jobs are paused by the freezer, since a parent can see `SIGSTOP`.

## Results

One build ran with prevention off and on, alternately, three times for 30 s, on four vCPUs of an AMD EPYC. A cell gives each run's bad 1 s windows, then the harmful job's work and
the harmless job's mean work as shares of one run under static priority. The first row has paced writeback alone.

| Service and job | Disk | Target | Off | On | No batch work |
|---|---|--:|---|---|--:|
| SQLite, and `dd` that syncs | Modelled | 17.5 ms | 2, 2, 9; 0 to 12%; 0.80 | 1, 0, 2; 24 to 42%; 0.93 | 0 |
| SQLite, and `tar` that syncs | Modelled | 12.4 ms | 3, 5, 4; 2 to 7%; 0.86 | 1, 1, 3; 14 to 23%; 0.96 | 0 |
| `real-kept-syncs` | Virtual, with `discard` | 3.9 ms | 1, 1, 7; 0 to 1%; 0.93 | **4, 11, 4**; 1 to 2%; 0.84 | 0 |
| `real-bursts`: Node.js, and a memory filler | | 1.3 ms | 0, 4, 8; 56 to 119%; 0.96 | **9, 10, 0**; 55 to 92%; 0.89 | 2 |

The targets are three times the service's own p99, and 1.5 times in the last row. Commit a17460ae has the switches and the scripts.

- **Pacing helps on the modelled disk,** with fewer bad windows and several times the work. It still has more bad windows than a promise allows.
- **The third row is worse.** The likely cause is that its harm comes from discards, and that a paced writer is now blamed more slowly. That was not confirmed.
- **Separate CPUs gained nothing in the last row.** An earlier series of 15 s runs on a noisier machine, with looser targets, had lowered the median second's p99 from 0.51 to 0.25 of the target in `real-bursts`,
  from 0.57 to 0.36 in `real-kept-tight`, and from 0.32 to 0.17 for Node.js in `real-mixed`. Static priority had 0.31, 0.43 and 0.18 there. So the gain is unproven.

`real-kept-syncs` and `real-kept-tight` were looked at during this work, and are no longer unseen.

## What failed first

- **The search undid the gain.** With pacing alone, `dd` kept 44% of its speed on the modelled disk. With the search on, it kept 0, 3 and 13%: the disk was suspect at even odds,
  so one bad window froze the writer. A paced writer now has the prior of any other job. Unpaced use rises by its own steps, so that it does not inherit a rate that was safe only when paced.
- **The first two seconds were bad.** The flusher heard of a job at the next tick, by when it had dirtied 80 MB. It is now told when the task is added. This and the change above were not measured apart.
- **Longer flushes** (a sixth of the target, not a sixteenth) gave the archiver 77% in place of 54%, but raised the median second's p99 from 0.60 to 0.83 of the target. One run each.
- **`real-commits` on the real disk broke every window with pacing alone.** Its `dd` truncates a 128 MB file in each round, and the file system is mounted with `discard`, which took the disk 8 to 15 ms
  against a target of 6 ms. With `conv=notrunc` it broke 1 window of 8. Pacing cannot reach that, so it is left to the search.

## Separate CPUs

They were off by default, and were deleted after [another trial](budget-loop.md#which-limit-helps). In the one alternating series that isolates them, bad windows rose from 12 to 19 of 90 and batch work fell. They also take CPUs from guaranteed tasks, which needs a clear gain.

A prototype with a Node.js service beside four buffered writers, on four CPUs and Linux 7.3, gave these for the median second's p99:

| No batch work | Idle priority | Writers on two CPUs | And the service on the other two |
|--:|--:|--:|--:|
| 2.3 ms | 3.4 ms | 3.2 ms | 1.9 ms |

So confining the job gains nothing unless the service is also kept away. That cost the writers 40% of their work, which is why jobs that do not fit the spare CPUs are confined only for a service short of slack.
There are no hardware counters on these machines, so a job that streams in user space is not recognised until the search confines it.

## What the cell still loses

`harbor` on [one machine](local-cell.md). Bad windows, then the median second's p99 in ms. "Off" is the same program with both measures switched off.

| 70 s | Seed | Harvest | shop (20 ms) | ledger (30 ms) | login (30 ms) |
|---|--:|--:|--:|--:|--:|
| `alone` | 1 | | 0 of 62; 6.0 | 2 of 33; 12.2 | 1 of 69; 13.0 |
| Off | 1 | 0.51 | 3; 9.0 | 11; 27.7 | 11; 23.3 |
| On, with 9% of the clients' time stolen | 1 | 0.35 | 4; 9.6 | 19; 29.0 | 15; 21.9 |
| Off | 2 | 0.49 | 6; 8.8 | 19; 29.6 | 10; 20.5 |
| On | 2 | 0.54 | 3; 9.2 | 15; 26.6 | 12; 23.8 |

**Prevention gains nothing there.** I had assumed that writers broke `ledger`. A second series, one run of 40 s each with seed 2, also read the services' `schedstat`:

| | Machine busy | Harvest | ledger: bad of 19 | Cores run; waited | login: bad of 40 | Cores run; waited |
|---|--:|--:|--:|--:|--:|--:|
| `alone` | 26% | | 1 | 1.12; 0.67 | 1 | 2.49; 1.78 |
| Tailbound with no batch work | 26% | | 0 | 1.04; 0.68 | 1 | 2.37; 1.58 |
| `pools=6` | 51% | 0.53 | 0 | 1.06; 0.78 | 2 | 2.51; 1.94 |
| Tailbound | 75% | 0.31 | 11 | 1.45; 0.90 | 8 | 3.30; 1.62 |
| Tailbound, batch work on two CPUs of three | 75% | 0.42 | 5 | 1.51; 0.80 | 4 | 2.68; 1.66 |
| `static` (void: stolen time) | 93% | 0.46 | 17 | 1.79; 0.85 | 11 | 3.80; 1.53 |

The services hardly wait longer for a CPU. The same requests take 30 to 40% more CPU time beside ordinary jobs, and a Python process that was half busy then queues. The search looks for one culprit, and there is none.
Separate pools did more work with almost no extra bad windows. These runs cannot tell how much of the slowdown comes from a service's own host and how much from the machine being fuller.
