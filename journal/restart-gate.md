# The restart gate

## The problem

A and B acknowledge a write. B comes back with an empty or old disk, and A is cut off. B and C elect a leader, and the write
is gone. Three openraft replicas lost it in 40 of 40 trials, and raft-rs lost it too. Disks are replaced, and VMs are rolled
back, as a matter of routine, and an old disk passes every check that can be made locally.

## Options

| Rule | Result |
|---|---|
| Trust the disk | The model loses a commit, with three replicas and with five |
| Rejoin under a new id when the disk is empty | Kept the write in 40 of 40 trials, but cannot notice an old disk, and fails if all restart |
| Ask a majority of the others for their vote and log | The model loses a commit with five: the leader, unasked, still holds an acknowledgement from before the restart |
| Wait for a leader to hear from a quorum without us | The model loses a commit with five: a forgotten vote later completes a candidate's majority |
| **Ask every member, or have the others commit an entry without us** | No commit lost |
| Keep a witness outside the folder, to skip the gate after a mere process restart | Not built |

The chosen rule has two ways through because neither is enough. A commit needs a running quorum, which a power cut does not
leave. A roll call needs everyone, which would let one dead server of five block every restart. The roll call is tried first,
since it writes nothing: a restart takes 22 ms at the median.

A witness would spare three servers their worst case, in which one is down, a second restarts, and the cluster waits. It
could live in shared memory until the next boot. But it vouches wrongly for a server that has meanwhile run elsewhere, and it
leaves state outside the data folder. We kept the rule that we could check.

## The model

`crates/core/gate/tests/model` puts the real `Gate` in a small Raft and has stateright try every interleaving. A restart
keeps the disk, or any prefix of the log with its later votes forgotten. The model needs no network: a vote or an
acknowledgement is credited when it is given and survives its sender's restart, which covers every reply in flight.

`cargo run --release -p tailbound-gate --example check` found no lost commit within these bounds:

| Voters | Elections | Writes | Restarts | Rejoins | States |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 4 | 1 | 25,174,842 |
| 3, with other events between a roll call's answers | 1 | 1 | 2 | 1 | 71,664,047 |
| 5 | 1 | 1 | 2 | 1 | 20,494,328 |
| 5 | 2 | 1 | 1 | 1 | 28,573,362 |
| 5 | 1 | 0 | 3 | 0 | 1,686,655 |
| 3 to 4 | 1 | 1 | 1 | 1 | 9,741,802 |
| 3 to 4 | 1 | 0 | 2 | 0 | 2,324,402 |
| 4 to 3 | 2 | 1 | 1 | 1 | 56,655,486 |
| 4 to 3 | 1 | 0 | 2 | 1 | 6,510,226 |
| 4 to 5 | 1 | 0 | 2 | 0 | 36,808,828 |
| 5 to 4 | 1 | 0 | 1 | 1 | 3,872,645 |
| 5 to 4 | 1 | 0 | 2 | 0 | 18,263,869 |

Each election and rejoin also writes an entry. Going from 3 to 4 with one write, two restarts and a rejoin did not finish in
200 s. The model has no snapshots, makes one membership change at a time, and checks safety alone.

## What the model found

The first version (8be6354) asked the members of the latest membership. The checker needed 14 steps to fault it. A leader
that removes itself goes on leading until that commits, but is no longer a member. A follower acknowledged an entry, lost it,
and passed a roll call that left the leader out. Then each of them committed something different.

Following that thread by hand showed a second case: openraft lets a departing voter stand for election until it knows that
its removal is committed. So a voter now becomes a learner before it is dropped, no leader drops itself, and a roll call asks
those who were dropped until the drop is known to be committed (a452ca1).

## What it could not find

These came from reasoning, and have plain tests.

- **Two rounds.** In one slow round, three holders of an entry among five could each in turn lose their disk, answer and
  recover, with never more than a minority damaged at once. The same incarnations must therefore answer twice.
- **A floor that nobody reaches.** The longest log may end in an entry that its holder had not synced. If that server
  restarts, the others would wait for ever, so they repeat the roll call until they have caught up.
- **A founder rolled back to when it was alone** has nobody to ask. It now listens for a second first, in which the real
  leader calls it. If it is also cut off, nothing helps, and the manual says so.

## Learners and replaced servers

Roll calls wait for learners too, which is why the cluster drops a learner that has been silent for 15 s. A server that was replaced while it was paused or cut off
is sent back to the gate when it next contacts the others. A copy of a cluster's only server never takes over from an original that it has seen, because no other server could supply the writes that it lacks.
