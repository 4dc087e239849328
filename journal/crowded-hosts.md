# Where a harmless task's time goes

## The problem

On real cells, harmless tasks took 1.3 to 1.5 times as long as under static priority, though [the model](placing-once.md#the-judge) said 1.0. We had blamed the
host's caps alone. So the score now splits a task's time into waiting and running, and a server can log every digest. [Every run](cell-benchmark.md#the-second-round) is listed
with the benchmark. Times are over the task's time alone, in `market` at two thirds load, on VMs of two vCPUs.

| At 95d0519: 2.58, against 1.72 | Measured | Mended in |
|---|---|---|
| Dispatch and launch | 0.02 to 0.08 s, as under the rivals | Nothing to mend |
| The agent's CPU | 1.2 to 3.1% of a core | Nothing to mend |
| Caps on all batch work together | 21% of the tasks' seconds, and 44% with a backlog. Most were at a likelihood of harm under 4%, or were headroom for stalls that broke no window | [The controller](estimator.md) |
| The floor | 6% of their seconds, mostly on one sick host | It is owed |
| Cold reads beside a service that syncs | 3 to 5 s at each start, under the disk's first cap | The controller |
| **Sharing a CPU with other batch tasks** | Three or more tasks on two CPUs, in 31% of the seconds in which a host had any. With no caps, half, and up to six | Here |
| Waiting in the queue | 0.84 against 0.23. It follows from the rest: the hosts were 70% busy, with tasks queued | |

With the controller's caps on CPU switched off, the planner of 95d0519 still gave 2.96, against 2.03. So both had to change.

## What we had wrong about a host

- **A crowded task does not show what it wants.** A host samples the waits of processes that it listed a second ago, and a compiler is gone by then. Tasks that wanted a
  core showed 0.65 in use and 0.15 waiting. One low second let another task in, which lowered the rest, and the forecasts learned the low figure.
- **A lone task does not run at full speed.** Beside services that used 0.65 of two cores, it got 0.7. The kernel counts a CPU that runs only idle-priority work as idle, and wakes a
  service there as readily as on an empty one. So a second task costs the first almost nothing, and a third gains nothing. Static priority has the same loss.
- **It is the second task that costs windows.** In a linear fit to 4,700 of the clients' seconds under all policies, it added 2 to 6 points of late seconds for each replica, and a
  first task about 1. Which program it was mattered less. One task on each service's host would come nearer to holding, and finish about two thirds as much. We did not build that.

The model has a case, `market`, whose hosts do the first two.

## The changes

Each row adds to the one above. The model's figures are the harmless tasks' time over 32 seeds, and move by about 0.02 by chance. 1348dcf has the switches.

| Change | In the model | On VMs |
|---|---|---|
| A full host lowers no forecast; a task's speed is at most what other work leaves of one CPU; each CPU may have a task | 1.90 to 1.86 | 2.96 to 2.26, at the same time |
| A host's tasks count at no less than their forecasts together. Disk jobs and moved tasks crowd less | No change | 0.55 to 0.74 cores a task became 0.69 to 0.72, and hosts with five or more tasks all but went |
| A length follows a number in the command, if three relatives' lengths did | 2.11 to 2.03, with arrays of equal tasks. Knowing every length gives 1.90 | Not told apart |
| One host of every four is kept empty, whichever that is | None of its services is pinned | 1 to 3 of 12 became 6 of 24 |
| No replica moves for a stall every few seconds | It moves none | 0 to 4 moves in 200 s on 12 hosts became 0 to 4 on 24 |
| Idle hosts first, and those that lose windows last | 2.04 | 1.68 and 1.68: no gain that could be told. Kept for the third finding above |
| A cap on a suspicion moves a task only after 30 s | | Such caps had set off 16 and 31 moves in 200 s on 24 hosts |

Without the rule for a CPU of its own, the model's harvest falls from 0.97 to 0.93. The older cases of the model, whose hosts report every wait, moved by 0.03 or less, except `large-hosts`:
its harmless tasks went from 1.30 to 1.36, and its harvest from 0.80 to 0.83.

## Keeping hosts empty, or spreading evenly

Packing services onto three quarters of the hosts makes those slower for batch work, so we tried without. These ran at the same time, on 12 hosts each, with the controller's caps on CPU off.

| Design | Harmless tasks' time, two runs | Disk jobs' seconds under a cap |
|---|---|---|
| **Hosts kept empty, and disk jobs wait for them** | 1.65, 1.99 | 33, 24 |
| Hosts kept empty, and disk jobs go wherever no service syncs | 2.82 | 585 |
| Services spread evenly, as under `labels` | 2.71, 2.31 | 243, 410 |
| The rival beside them | 2.10, 1.86 | |

The winner had the faster machines in the first run and one very fast host in the second, so its time is flattered. The last column decided: a disk job beside any promise ends up capped.

## What gained nothing, or was not built

| Idea | Why not |
|---|---|
| Wait for a faster host | Level in the model when mild, and 2.24 against 1.85 when keen: the slow CPUs are needed at each peak |
| Keep harmless tasks off the empty hosts | 1.88 against 1.86 |
| Serve the line by the square of the length | 0.03 quicker, and 0.02 less harvest in one case, since long tasks starve |
| Let a queued array of disk jobs lose patience as a whole | Their time fell from 3.5 to 2.8, and the bad windows rose from 1.2 to 1.5% |
| Move a replica off a hot host | Most of the remaining loss is on the fifth of the hosts where two hungry replicas met, because they had declared too little. But no guaranteed task may move for batch work's sake |
| Learn which hosts are fast | A VM's speed changed by a factor of two within ten minutes |
