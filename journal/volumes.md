# Keeping stored data

## The problem

Real databases lost data in four ways. `restart` ran two copies of Redis on one folder, and 545 acknowledged increments
left 428. A restarted PostgreSQL came up empty on another host. A job applied again after 13 minutes had a new user id. And a
reserved task that was moved for a neighbour lost its folder. One cause is behind them: every replica was taken to be stateless.

The options below were weighed by their failure cases, and only the chosen ones were built.

## One copy at a time

| Option | Verdict |
|---|---|
| Stop the old task, and place the new one once it has ended | The room is free in between, so a restart can lose it to another job. An accepted version would not be reserved either |
| A lock on the folder | Covers one host, and the second copy fails or hangs where it should wait |
| **Grant the new task at once, but tell its host only when the old one's end is committed** | Chosen. Rollouts already had such heirs, to save room. An heir in the same place needs no more room and no other port |

A reserved replica that must change hosts gets room of its own there, and waits in the same way. The ledger refuses a grant
for a replica with volumes on any other host, or not behind the task that has them, and its audit checks that after each
entry of the random test.

The ledger is not enough. After a restore it lists task 5 while the host runs its successor, task 9, and the host would start
one while it stopped the other. So the host too holds a launch back while another copy of the replica has a process.

A fixed port blocked restarts because the new task was looked for beside the old one. Any service now falls back to stop-first
when a port is what is in the way.

## A host that is gone

Leases would let a cut-off host stop its replica so that another could start. But the data is on that host, so the other would be
empty, and every outage of the servers would stop every database. The replica waits for an operator instead. `host forget` does not
count as the order: it is routine for a dead host, and a database that comes back empty and takes writes is worse than one that is down.

For the same reason a host never makes a folder that the ledger knows to have existed, and deletes only on an explicit order, never
because a folder is not listed: after a restore, recent ones are not. A folder's name has a serial, so that a replica which is
removed and applied again at once, or returns to a host that it left, cannot meet old data or a pending deletion.

**Best-effort jobs with volumes** were considered. Every path that evicts, displaces or moves would need an exception, and what
remained would be a reserved job that holds no budget. So volumes make a job reserved.

## User ids

| Option | Verdict |
|---|---|
| A table from name to id, kept for ever | Grows without bound, at up to 1,500 names a second |
| A hash of the name, with a table for collisions | A job that has been forgotten cannot defend its id, so it is not kept "however long", and the table still grows |
| **A hash of the name alone** | Chosen. It is the same on every host and in every cluster, so copied files are readable. Two given names share an id with a chance of 1 in 134 million |

Jobs that 0.1.0 knew keep the id that they had, in a table that never grows.

## The restore that left a job with no process

It was seen once, and a script did not repeat it. A host reports each status once, until the servers confirm it. If they confirm a
task's end and die before the next assignment reaches the host, the restored servers list that task as running and the host, which has
told them, says nothing. The window is a few milliseconds, but the cause is wide open: any status confirmed after the backup was lost,
such as a restarted replica's new process id. That repeats every time on 0.1.0: back up, kill a replica, restore, and it is
shown running with a process that does not exist. A host now reports everything again in a new epoch.

## Checks on a shared machine

These show that it works, and are no benchmarks.

| Trial | Result |
|---|---|
| The Redis case that lost writes, with its file unchanged | 307 acknowledged, 307 distinct, never two endpoints |
| Three writers through a restart, another with the agent paused for 25 s, another with the leader killed, and a drain | 20,418 acknowledged, all distinct, on one host throughout |
| 2,000 replicas with volumes on 200 hollow hosts | `apply` 48 ms, `restart` 64 ms and rolled out in 25 s, `volume list` 34 ms |

A sole replica was out of the endpoints for the whole drain delay of 6 s before it was even asked to stop. With volumes it now skips
the delay, since routers have nowhere else to go.

## What the tests found

- The random test, once it had volumes, found a bad version that stayed for good: its rollback needed every replica, and one's
  host was gone. A rollback now leaves that place empty.
- It also found a plan that looked up a task granted a moment before in the ledger from before that moment.
- A copied folder already bore the cluster's mark, so its new host saw no news to report, and `volume list` had no path for it.

The reboot in `crates/tailbound/tests/peers/databases.rs` kills the agent, the keeper and every process at once. It does not drop the page cache.
