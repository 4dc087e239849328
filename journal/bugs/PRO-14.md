# PRO-14: batch work took CPU from a reserved task (K24)

**Found by** a model tester at c88506b. It is fixed in part.

**How it showed.** A reserved task with one busy thread got 0.97 cores, and 0.71 beside a batch job. With `cpu = 1` it fell under its reservation.

**Cause.** From 90% of its reservation a task's weight was cut to 1/64, and one that stayed busy was marked idle within its class. The kernel shares a class's
weight among CPUs by the weights on each. So on that task's CPU the whole committed class weighed about as little as the idle batch class.

**Fix** (`lifecycle/src/weight.rs`).
- A cut weight stays at a sixteenth of what the task's neighbours reserve, up to a quarter of its own reservation.
- A task is marked only on a host that serves a promise, and only while it has had more than all of its reservation.

**Test.** `weight::tests::a_busy_task_stays_well_above_best_effort_work_unless_it_overruns_beside_a_promise`. The rule's inputs are new, so it was not run
without the fix; the tester's script was, and failed.

**Cost.** A service's bursts win by less over a neighbour that overruns. `lab sizing --greedy` and `lab host-loss` were not run again.

**Left.**
- Beside a busy promise, a reserved task still shares what it uses beyond its reservation with batch work, and so does a task that is set aside. The fault runs still allow the mark.
  Without it a Go service had [38 to 60% bad seconds](../lost-host.md) after a lost host, against 3 to 8%, so removing it would break a promise to protect CPU that was never reserved.
  A cap on batch work by the time that marked tasks wait would serve both, and was not tried.
- Beside a busy service, a task that wants exactly its reservation can still get less (K24), since it yields to the service's bursts from 90% on.
