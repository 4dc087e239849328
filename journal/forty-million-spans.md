# Forty million real spans a second

**Problem.** Hollow hosts exercise the hierarchy, but not the receiver, the kernel counters or a starved
agent. The run needed 4,000 real agents, and a way to check 24 billion spans without shipping them.

**Checking.** A source's spans are a pure function of its task's index and the second. Services of one kind
differ only in size, so one pass over the largest gives the exact count and, from a heap of the slowest 0.1%,
the exact p99.9 of all of them. One process keeps up with the fleet on two cores.

## The runs

| Run | Agents, on 4-core machines | Outcome |
|---|---|---|
| 1 | 160 on 4, 15 tasks each | Counts exact, but a healthy service was `broken` and hosts declined work |
| 2 | The same, with faults | Tasks replaced in 23 s. A server restarted a second earlier answered with no windows |
| 3 | 400 on 4, 3 tasks each | Clean, with a third of the CPU idle |
| 4 | 4,000 on 44, 4 tasks each | Tasks replaced in 21 s, but **windows were wrong**; stopped after five minutes |
| 5 | 4,000 on 44, 3 tasks each, spread by machine | Clean, at c48c5a8: 301,455 readings exact, and 11,745 with replacements only in range. Replaced in 19 s |
| 6 | 4,000 on 34, at 4cc49c3 | **Failed its checks:** 2,292 readings of 315,140 differed, 15 hosts were given up and 27 tasks flagged. Replaced in 24 s |
| 7 | 4,000 on 20, at 8459452 | Every reading exact, but **two other checks failed**; the figures are in `docs/performance.md` |

The plan was 100 machines with 15 tasks for each agent. That many could not be had, so the agents were packed
more than twice as densely, with fewer and busier tasks.

## What they found

**One failure in 700 is not a broken p99.9** (run 1). The sources fail one request in 2,000, within the promise.
But one replica's window cannot hold even one miss, so 30% of windows were bad and hosts sat on the floor.
A window now needs a convincing number of misses for any quantile above p99. The benchmark promises p99 only, and
so does not exercise that rule.

**An empty answer is a wrong answer** (run 2). The replica was seconds from copying a peer's history, and said
meanwhile that there had been no requests. Queries now wait for the copy.

**Starvation moved spans between seconds** (run 4). Each agent takes its whole machine for its own and its
neighbours for foreign load, so the planner gave some machines 670 tasks and others 6. On the saturated ones,
data was up to 19 s old, and windows were off by a few hundred spans: 21,058 and then 20,572 where each should
have held 20,815, *with coverage 1*. Reading the code gave two causes, and the run cannot say which mattered more:

- Fleet time took each server's least delayed beacon of the last 2 to 4 s. An agent that gets every beacon late for
  that long concludes that the fleet's clock is behind. It now looks back 30 to 60 s. The price is that a real step
  back of the median clock is followed that much later.
- Mapping a span's end to fleet time reads two clocks, and a thread can wait for a core between them. They are now
  read again until they are within 200 µs.

Run 5 has both fixes *and* an even load, so it could not show that they were enough. They were not: [fleet time](fleet-time.md)
has the rest.

**The checker was wrong too.** It began timing the outage at the first host that was 8 s silent, which in runs 4 and 5
was a stall at start-up. The replacement times above come from polling the API each second against the known time of the
cut. It now starts from hosts that the cluster calls lost.

## Run 6: too few machines, and a checker that knew too little

Only 34 machines could be had, for one attempt. We could keep run 5's density and have 3,400 agents, or pack 120 on a machine and have 4,000.
A rehearsal of 90 agents had left 28 to 50% of the CPU idle, so we packed. That was a wrong guess: the machines' mean idle time ranged from
9 to 43%, and on one of the slowest, 15 agents stalled at start-up until they were given up. The checker timed that stall as the outage,
so the replacement time again comes from polling the API against the known time of the cut.

The rehearsal missed two more things, because it was short and its machines were new:

- *Moves.* The planner spreads replicas back over machines that return. A replica that moves runs twice for a moment, and the
  checker's truth has one task for each index. So for the last 5 minutes the fleet's count was 5,000 to 50,000 a second above that truth, and
  the run says little about exactness in that time. The checker should follow the `reserved` and `released` events.
- *Drift.* Afterwards we measured the machines' clocks by round trips: from 105 ms behind the median server to 103 ms ahead. The sources keep
  their spans 100 ms clear of a second's edges, and a host starts to correct its clock at 100 ms. One second gained 10 spans and the next lost
  10, which is what a correction of just over 100 ms does. That fits, but we did not trace those spans to a host, and the audit logs only
  five windows of each kind. Synchronise the clocks before the next run, or widen the sources' margin.

## Tracing run 6

Its logs held five windows of each kind, so the faults were brought back on one machine: 100 agents and 300 tasks on 4 cores, with made-up
machine labels. `--faults` now runs the whole scenario there. What follows is therefore what *can* produce each finding, and not a proof for each window.

**The silent agents were a bug, and not saturation.** We started 900 tasks at once, and sampled the kernel stacks of every agent thread that
was blocked. On cgroup v1 each move of a process waits for an RCU grace period while it holds the lock on all cgroups, so a machine starts
about 50 tasks a second and every `mkdir` queues behind them.

| Program | Oldest measurement during the starts | Where agents waited |
|---|---|---|
| As in run 6, but for the census below | 16.1 s | The supervisor, in `cgroup_mkdir`. The uplink shared its thread |
| The uplink on a thread of its own (3ae3ccb) | 11.4, 11.0 and 9.2 s; in two of the runs hosts declined 10 and 21 tasks | The *guard*: opening a new task's group, and thawing best-effort work |
| The supervisor looks each new group up first, and a thaw reads before it writes (7cedc6c) | 5.7 s | The guard, listing a group for subgroups |
| A group with two links is not listed (7b2d9eb) | 2.6 s | Only the supervisor |

We expected the second row to be the end, since the guard only reads. But the first lookup of a new cgroup takes its parent folder's lock, and the
`mkdir` of a sibling holds that while it queues. A stalled guard then misses its lease, the keeper applies the floor, and the guard's
thaw joins the same queue. All of this can happen on a real host that starts a large batch job.

One more wait showed only with best-effort work. In a local run beside heavy builds, the three hosts that were in a throttling trial fell silent
for 9 s or more, and one was given up. A fault run caught guards in `cgroup_freeze_write`: in the v2 tree a freeze needs the same lock. Those writes now go
through a thread that the guard awaits for 20 ms at most (06cbd23). Quotas and reports are not late, and [signals stand in](knobs.md#when-the-kernel-balks) for the freeze.
We did not switch to the v1 freezer, which has its own lock, since hosts with only v2 would gain nothing.

The price of the first fix is that a host with a hung disk is heard for 30 s longer before it is given up. At first it also went on
getting work, and looked idle since it started none. Its digests now say when the supervisor and the keeper have not exchanged a heartbeat for 3 s, and
the planner passes it over. Inferring that from assignments that go unapplied would need work to be stranded first, and would blame every host for a slow leader.

**The 27 disturbed tasks** fit the same cause. The checker excused only hosts that it saw lost after all tasks had started. It flagged the tasks of
hosts that were given up earlier, or that declined them, as the second row shows.

**Moves were a wrong guess.** They raised the fleet's total, but a service with a task on a cut-off host was allowed up to one more copy
of it for the rest of the run, so they could hardly fail a window. They only made 21,225 windows uninformative. Nor does a stop lose spans: with the
checker below, windows in which a replica moved are exact. That leaves the clocks for the short windows, and for those that gained what the others
lost. A host now [leaves its spans alone](fleet-time.md) until its clock is 750 ms out.

**The checker now asks the tasks** (37bdec2). A source prints its seed and its first second, and on SIGTERM completes its second and prints its last.
The checker follows `reserved` and `stopping` events, reads each task's log, and adds up exactly the sources that ran in each second.
We did not infer the seconds from the events' times: a task starts and stops seconds after them, so that would have meant ranges again.
It also no longer excuses any host that the cluster gives up, only those labelled beforehand.

## Making it fit

Run 6 needed about 140 busy cores, and the next could have 80 in all. These are milliseconds of CPU a second for one agent with three tasks
and 10,000 spans a second, among 100 agents on 4 cores of a machine that was busy with other work. One sample of 6 to 8 s each:

| Thread | Before | Without the census | In the end | What changed |
|---|---|---|---|---|
| Guard | 23.0 | 5.4 | 3.7 | It listed every TCP connection each second, though no task had a port open. It keeps each `cpu.stat` open |
| Receiver | 4.9 | 5.9 | 3.8 | One lookup of the time slice for a run of spans |
| Supervisor and uplink | 1.8 | 2.5 | 1.2 | No 100 ms tick while nothing can become due |
| Keeper | 1.3 | 1.5 | 0.4 | The lease is renewed twice a second, not ten times, except at the floor |
| Fingerprint writer | 0.4 | 0.4 | 0.4 | |
| The three sources | 5.6 | 6.8 | 2.9 | They patch the last batch in place, and read an answer when the next batch is due |
| **Cores for 100 agents** | **3.7, saturated** | **2.2** | **1.2** | |

Decoding is under 1 ms of it. The rest is mostly waking up with cold caches, at about 80 µs a time, so counting wake-ups found more than
the profile did. The census was so dear because the kernel walks its whole hash table, which grows with the machine's memory. **A service that
listens still pays for it,** so this benchmark flatters the agent by that much.

## Run 7: exact, and still not a pass

Four local runs with faults came first. Three were clean, with 4 to 7 moves each; the other found the freeze above. A rehearsal of 212 agents on one of the
real machines was exact too, but left only 11 to 20% of it idle: about 1.5 cores for 100 agents, where we had measured 1.2. There was budget for 20 machines and one attempt.

All 4,000 agents had enrolled and reported within about 20 s, and all tasks ran 19 s later with no host given up. Machines differed widely under the same load. Two had
10 and 15% idle, and their guards missed their lease 278 and 322 times; on the others, 14 times at most. So the fixes for silence were tried harder than we meant to.

- **The gap in a move was the source's fault.** We read the events and both logs while the run went on. The new task was placed at second 114.6 and sent from 115.
  The old one was told to stop at 118.5, and its log ended at 114: it was still working through second 113. It should send up to the second in which
  the signal came, and not merely finish the one that it is in.
- **The coverage check asked for more than the product gives.** We had added it that hour, to time the recovery: every window of the outage must reach a coverage of 1.
  But coverage understates on purpose, and a late task's seconds were never vouched for afterwards. The marked windows were the same at all three servers, and came in
  episodes all through the run, which fits starved sources. Agents do not log which tasks they marked, so we could not tie them to machines. Timing the
  *counts* would have been the right check. As it is, the run shows exactness within 60 s of healing only for the outage's first 24 s; the rest was not read that soon.

We left both checks as they were, and report the run as they judged it.

## After run 7

We brought the coverage failure back on one machine, with `--local 20 --tasks 60 --rate 200000 --seconds 105 --lag 75 --faults 45 --spread machine`,
while a random quarter of the sources was stopped for 3 to 4 s, again and again. Every count was exact, and coverage never returned to 1.
With the changes below the same run passes, even with two agents stopped for 1.6 s in each round. So does one with five times the agents, tasks and spans.
The large run has not been repeated.

- **A host [vouches for late seconds](counting-once.md#spans-that-came-late)** if the task's queue cannot have overflowed. Reading the code gave a second
  cause: each pause of a guard for over 1 s also marked all its tasks for good. A source has no queue to overflow, and the benchmark's jobs now declare that.
- **A source sends its backlog** at SIGTERM, up to the end of the second in which it notices the signal.
- **The counts are timed.** From when the hosts are heard, the outage's windows are read at every server about once a second, and all must be exact
  60 s after healing. They are judged later, since working out the truth at full size takes about as long as the outage. The coverage check stays.

### The source keeps its own HTTP client

We tried `ureq`, which the lab already uses, in place of the 77 lines of `otlp/post.rs`. Thirty sources of each kind ran side by side against real agents, at
3,333 spans a second each. CPU time is the kernel's `schedstat`, in three samples of 15 s on a machine that was busy with other work.

| For one source | Its own client | `ureq` 3 |
|---|---|---|
| CPU, in ms a second | 0.76, 0.74, 0.97 | 1.62, 1.56, 1.78 |
| Wake-ups a second | 8 | 16 |
| Anonymous memory | 7.3 MiB | 9.3 MiB |

A blocking client sleeps until each answer comes, where the source reads it when the next batch is due. For the 600 sources of one machine the difference is
half a core of four and 1.2 GiB, and the busiest machine of run 7 had 0.4 cores idle. We did not try an asynchronous client, whose runtime also wakes for each answer.
