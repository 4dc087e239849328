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
| 5 | 4,000 on 44, 3 tasks each, spread by machine | Clean; the figures are in `docs/performance.md` |
| 6 | 4,000 on 34, at 4cc49c3 | **Failed its checks:** 2,292 readings of 315,140 differed; also in `docs/performance.md` |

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

So run 5 remains the only clean run at this size, and it predates the changes to resends, fleet time and coverage.
