# Counting every span once, through relays that keep nothing

**Problem.** A relay merges a thousand hosts' sketches into one, and can die with it. A merged sketch
cannot be taken apart, so a host that sends again risks being counted twice, and one that does not
risks losing the second that held the spike. Three replicas must reach the same figures on their own.

## Options

| Option | Why not, or what it costs |
|---|---|
| Cumulative sketches, the newest wins | Idempotent per host, but relays could not merge hosts, and a replica would keep one sketch per task: 60,000 in place of 900 |
| Acknowledge hop by hop | The relay would need a disk, or its death would lose what it had acknowledged |
| Put bundles in the Raft log | Megabytes a second of fsync in the way of admissions |
| Only the leader counts, and copies to followers | A new leader starts with a gap exactly when it must decide most |
| **Numbered deltas; a bundle names its parts; resends go unmerged** | About 70 bytes a host and second for names, and three receipts back |

These were weighed on paper; only the last was built. A replica takes a bundle whole or not at all.
If one part is a repeat, the other parts get no receipt and come again alone, so a rejection costs one
resend and is never wrong.

A receipt is the replica's present state, not a promise: it may go *down*. That one choice makes
copying a peer's history simple. The copy is a cut of the windows together with the numbers in them.
The replica holds back receipts, swaps the copy in whole, and hosts resend exactly what came after the cut.

## When to copy a peer

The first rule was "copy from the peer that has missed the fewest deltas". Walking through restarts
broke it before it was written: a replica that has only just started has missed none, and a
long-running one with a single hole would have adopted its empty history. "The oldest history wins"
fails too, for a replica that was cut off for an hour. The rule that stands compares two counters
across 3 s: copy from a peer that *had* counted more 3 s ago than we have now, or that has fewer
holes and is no smaller than we were. Deltas in flight never trigger it. The rolling-restart test asserts
exactly one copy per replica.

## Coverage

Expected tasks could come from the ledger or from the feed. The ledger lags the host by a commit, so
every start and stop would dent coverage, and it writes a silent host off after 15 s although its tasks
still serve. Each delta therefore lists its host's tasks, and a host that has not closed a second is
charged with its last list.

**A wrong guess:** that missing windows speak for themselves. With `step=3600`, a replica restarted
five seconds earlier returned one window with five seconds of requests and coverage 1. A replica that
finds hosts ahead of it now marks the time before as unknown. For a few seconds it understates coverage,
and the soak's checker had to learn that understating is allowed.

## Service-wide floors

We first meant the leader to order them. Every replica has the same merged windows, and a floor is safe to
repeat, so all of them do: the rule survives a lost quorum, and three senders are the resend. A half-merged
window can look bad because its one bad host came first, so a window is judged when complete, or 2 s after its end.

## Evidence

`crates/core/feed/tests` runs 100 seeds with 10% of messages lost, repeated or held for up to 4 s, and
with relay restarts, host partitions and replica restarts. At every step no count exceeds what was sent and
coverage is never above the share counted; after healing all three replicas are exact.
