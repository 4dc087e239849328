# Where the budget is checked, and what the state is made of

## The problem

A leader that dies in mid-decision must not let its successor hand out the same room. Kubernetes shows the gap: its
store accepts two 30-CPU pods bound to one 32-CPU node, because only the scheduler's memory knows the budget. The same
state must also be read by every API call, planned against by two lanes, and snapshotted, while 10,000 batch tasks start
and end each second.

## Options for the check

| Option | Why or why not |
|---|---|
| In the planner, behind a leader lease | Needs clocks to be right. A paused leader's entry can still commit after its successor has planned |
| In one serial applier on the leader, as Nomad does | Correct only with a barrier after each election, and the log itself can then hold an overdraft |
| **In the state machine, at apply** | Every replica reaches the same verdict from the log alone. A stale plan becomes a `Conflict` and is planned again |

The entry carries each host's measurement age, so the 3 s rule replays identically too. The simulator and the promise
check both fail when this check is patched out.

## Options for the state

These were weighed on paper; only the last was built.

| Option | Cost |
|---|---|
| Hash maps behind a read-write lock | Fastest apply, but a snapshot or a 20,000-host listing holds the lock, and admission waits for it |
| The same, with an undo log | Needed anyway for all-or-none commands, and a second way to change every field |
| **Persistent maps (`imbl`)** | A write copies a path of the tree. A clone is a few reference counts |

The cheap clone removed four mechanisms at once. A snapshot serialises a clone on another thread. A reader keeps a
clone. An all-or-none command runs on a clone that replaces the ledger on success. And the planner drafts on a clone
with the ledger's own `apply`, so there is no second copy of the accounting to drift from the first, and `plan` is a
draft that is thrown away.

## Smaller choices

- **Finished tasks** are one append-only list for the cluster, chained by job. A list in each job would allocate a
  64-slot chunk for every single-task job, about 3 kB, and half of all jobs are single tasks.
- **The queue** holds runs of consecutive ids, so a job of a million tasks is one entry.
- **Durations use the ledger's own clock**, which each leader continues with its monotonic clock. With wall time, a
  leader whose clock is ten minutes ahead would expire every finished task and idempotency key at once.
- **The budget has no fixed margin.** A 5% margin would refuse the default one-core job on a one-core host. Measured
  overuse narrows what the planner offers instead, and only when it is seen.

## Wrong guesses

- Ids after a restore first continued from the backup plus a fixed jump. Two restores of one backup would then reuse
  ids that hosts still held. They now start from the epoch, which is a time.
- A throttle was first logged twice as `throttled`, once under the service, so that its `why` would find it. That read
  as guaranteed work being throttled. The service's copy is now `protected`.
