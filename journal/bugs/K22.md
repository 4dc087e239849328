# K22: batch starts can stall every fork on cgroup v1

**Found by** the fault runs at c88506b (`host-busy`, seeds 1013 and 2003). It is not fixed.

**Cause.** See [joining cgroups](../joining-cgroups.md): moving a process takes a machine-wide lock, which a starved best-effort task may hold for reading.

**Tried.** From Linux 6.0 a thread that writes 0 to `tasks` does not take that lock. That was rejected because the thread then starves while it holds the
cgroup mutex. A small C program did the move under `SCHED_FIFO`, and dropped that afterwards, beside the load of the earlier trial, on an emulated Linux 6.1. These are the longest waits in three runs of 20 s:

| Way in | To start a thread (s) | To make a cgroup (s) |
|---|---|---|
| The parent moves it, and lends no priority | 15.6, 0.4, 6.7 | 15.6, 0.4, 6.7 |
| It writes 0 to `tasks` | 0.07, 0.06, 0.4 | 20.0, 20.0, 13.1 |
| The same under `SCHED_FIFO` | 0.06, 0.06, 0.09 | under 0.01, under 0.01, 0.13 |

So it works on that kernel. But the 7.3 kernel of the fault runs has real-time group scheduling, and refused the move, since a new cgroup has no real-time budget.
The change would not have cured the runs that show the bug, and they could not have tested it, so it was not built into the keeper.

**Not tried.** Giving each task's cgroup a real-time budget for the move. That budget is the whole machine's, and is the operator's to share out.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
