# Reserving a rolling deploy

## The problem

Replicas are granted all or none, and a deploy must not fail a request. So a new version has to be certain of its room
when it is acknowledged, although the old version still holds that room.

## Options

Room needed for 8 replicas of one core. Only the last was built; the figures are arithmetic.

| Option | Cores | Certain to finish | Placements known at the commit |
|---|---|---|---|
| Grant a whole second set | 16 | Yes | Yes |
| Grant a surge, then more as old replicas end | 10 | No: another job can take the freed room | No |
| Stop one, start one in its place | 8 | Yes | Yes, but it runs a replica short |
| **Grant a surge, and let the rest inherit** | 10 | Yes | Yes |

An *heir* is granted on the host of an outgoing replica and is charged only what it needs beyond that replica. When
the host reports the old one gone, the same log entry hands the room over. The heir of place 3 inherits from the old
replica of place 1, which stops once the new replica of place 1 is proven, so the rollout needs no counter of its own:
each place is judged alone, and a new leader picks it up from the ledger.

A rollback, a restart and a scale are all new versions, and go through the same code.

## What counts as proven

Ready for 2 s, and for a guaranteed replica four good windows under traffic. It waits up to 10 s for traffic if the old
replicas have some. If most old replicas are in breach, the tail sets no bar; otherwise a fix for a slow dependency would
be rolled back for the fault that it did not cause.

## What failed

- A test that asks for a rollback at each second of a deploy, on a cluster with room for the surge only, was refused
  at the fourth second. The free room was held by replicas that were already stopping, and only running ones could
  bequeath. Stopping ones now can, which also lets a job be resubmitted on a full host straight after `stop`.
- An outgoing replica that is not ready can give its room to its own place's heir. If it then became ready, each would
  wait for the other. It is now stopped in the command that grants the heir.

## Limits

A job with no room for even one more replica, such as one with a fixed port on its only host, cannot be deployed
without a gap. The version is refused, and the message says to stop the job first.
