# Every accepted file is a version, and no run is one

Model testers found 15 bugs in 0.6.0 with one root: a job's "current version" stood for the applied file, the latest run and the thing to undo, and a version that waited for its migration was none of these. It lay in a store beside the job. So `rollback`, `If-Match`, `wait`, `scale`, `plan` and the checks on secrets and teams each overlooked it.

No option below was measured for speed. They were judged by the cases that they would get wrong.

## A version that waits

It now belongs to its job, has a number, and names the runs and rollouts that it waits for. It shares the batch runs' index of followers, so the ledger drops it in the very entry in which its migration fails. A first version makes a stopped job of version 0, which every check on teams, secrets and limits already counts.

The hard part was a `scale`, a `restart` or an automatic rollback during the wait. Each makes a version that starts first.

| Option | Why not |
|---|---|
| Refuse them | A service could not grow, or leave a bad version, during an hour's migration |
| Let version 2 start after version 3 | Revisions, notes and hosts all rely on versions starting in order |
| Give the waiting version the next number again | Chosen. Its old numbers still name it in `wait`, and in ties |

A job's `version` stays the one that runs, since dashboards read it that way. The `ETag` is the one that waits. After a drop the `ETag` is the running version again: nothing can be lost then, and a client that reads `version` would otherwise get 412 for ever.

The old store cannot go yet. A server of 0.6.0 must apply the same log to the same state, so cluster version 3 keeps its rules in `ledger/src/deferred.rs`. The entry that raises the version empties the store. Until then reads go through a converted copy, so the routes have one path.

## What counts as a rollout's success

The first idea was to let the planner's `outcome` decide, so that a follower starts exactly when `wait` exits with 0. But that outcome is undecided whenever one replica is down, and a nightly job would then wait on a healthy service. So the ledger decides, and needs the planner for one fact: that replicas with no `ready` check have lasted. The leader logs that only when something waits for it.

A follower that is submitted after a failed deploy follows the version that runs. Tying it to the failed one would skip a nightly backup until somebody deployed again.

## A run's values

Giving each run its own size and placement would have changed every part of the dispatcher, which reads one release for each job. Instead the run's specification stands in as that release, under the same version, and the file is set aside. A scheduled, plain or resumed run puts the file back. Two things followed that were not foreseen:

- `run --set TAG=2` and then `apply --set TAG=2` would have run a migration twice. That `apply` now adopts the run.
- A backfill that succeeded would have released a service whose own migration had failed. Followers now go by the file's run.

## A migration that succeeded

The design review proposed a digest for each name. That is a second store with no bound, and followers would have needed to learn of it. A record already answers `apply`, `wait` and `after`. So a succeeded job's record is only cut down after its week, and the limit on records spares those that a service or a schedule follows.

## `apply --wait || rollback`

To the servers, that line after an invalid file is the same as `smoke-test || rollback`, which must work. So either `rollback` stops undoing finished deploys, or `apply` leaves a trace.

| Option | Gets wrong |
|---|---|
| `rollback` needs `--to` once a deploy has finished | Nothing, but it breaks every script that follows the manual of 0.6 |
| A flag on `apply` | The documented line |
| The servers note their refusals | Invalid files, wrong flags, outages, and a folder in which this job was unchanged |
| A file on the client's machine | Steps in separate containers, and clients of the API. It also needs a rule for when the file is stale |
| The servers note refusals, and `apply` reports each failure | Chosen. A SIGKILL, or an outage with the two commands on different machines |

A note needs no expiry, since it counts only if it is later than the job's newest version. If the files could not be read, the jobs are unknown, so the note is kept for the token. One person's typing mistake then holds up nobody else's rollback.

## The model

`planner/tests/decisions/manual.rs` draws 150 series of 22 commands, and compares each step with a model of the manual. With its first seeds it found one more bug: after a `scale` during a canary, `apply --wait` failed while the version's followers went on waiting, and later ran. A `scale` or a `restart` now goes on with the rollout for both.
