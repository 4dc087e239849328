# PRO-14: batch work took CPU from a reserved task (K24)

**Found by** a model tester at c88506b.

**How it showed.** A reserved task with one busy thread got 0.97 cores, and 0.71 beside a batch job. With `cpu = 1` it fell under its reservation.

**Cause.** From 90% of its reservation a task's weight was cut to 1/64, and the job of one that stayed busy was marked idle within its class. The kernel shares a class's
weight among CPUs by the weights on each. So on that task's CPU the whole committed class weighed about as little as the idle batch class.

**Fix** (`lifecycle/src/weight.rs`, `isolation/src/cgroup/mod.rs`).
- A cut weight stays at a sixteenth of what the task's neighbours reserve, up to a quarter of its own reservation. A task that is set aside gets that sixteenth, up to 0.1 cores.
- A task is marked only on a host that serves a promise, and only while it has had more than all of its reservation.
- The mark is on the task's own group, and its job keeps the cut weight. The kernel still wakes services on its CPU, but batch work no longer gets a share there.

**Test.** `a_job_weighs_what_its_replicas_do_together_even_if_one_is_marked_idle` and `a_busy_task_stays_well_above_best_effort_work_unless_it_overruns_beside_a_promise`. Their inputs are new, so they were not run
without the fix. The tester's script was: the task got 0.71 cores beside batch work with the mark on its job, and gets 0.91 now, of the 0.95 that it has alone.

**Why the mark stays.** Without it a Go service had [38 to 60% bad seconds](../lost-host.md) after a lost host, against 3 to 8%. In plain cgroups on two CPUs, a Go service that used one core ran beside a hog of two threads and a batch job:

| The mark is on | Requests over 25 ms, of 3,500, in two runs of 10 s | The hog's cores | Batch work's |
|---|---|---|---|
| Nothing | 1,423 and 1,595 | 0.99, 0.98 | 0.04, 0.08 |
| The job | 503 and 486 | 0.70, 0.71 | 0.25, 0.26 |
| The task | 357 and 392 | 0.83, 0.75 | 0.16, 0.23 |

Five shorter rounds at a lower rate, with compilers on the same CPUs, showed no steady order.

So the fault runs' check cannot again forbid every mark. It now fails one on a job's group, as it first did, and allows one on the task of a reserved job that hogs.

**Cost.** A service's bursts win by less over a neighbour that overruns or is set aside. `lab sizing --greedy` and `lab host-loss` were not run again, and nor were the fault runs or cgroup v2.

**Left.**
- As the table shows, a marked task with several threads can still wait while batch work runs on another CPU. We take it that the kernel is slow to move so light a thread.
- Beside a busy service, a task that wants exactly its reservation can still get less (K24), since it yields to the service's bursts from 90% on.
  In `tests/known-bugs` it got 0.366 of its 0.4 cores, and a service that had reserved as much got 0.634.
