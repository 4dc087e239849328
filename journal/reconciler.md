# The reconciler: changed jobs, stand-ins and one state machine

## The problem

Model testers found these at 273a428:

- A round over every replica took 30% of the leader's CPU, and every replacement waited for one.
- With 100 of 300 hosts dead, replicas were back after 353 s. The brake on giving hosts up also held back every start.
- Scarce room went to the oldest job, because the round went by job id.
- Each new leader began a dead host's wait again.
- Replicas that a deploy or a returning zone piled up stayed so.

## Which job is next

| Option | Verdict |
|---|---|
| Compare two ledgers | Not built. Batch churn changes most hosts in every second |
| Running totals for each job | Not built. The judgement of a rollout reads each replica anyway |
| A `modified_index` on each job, read five times a second | Chosen. It costs one lookup for each service, and needs no second index |

A job at rest is still visited, to learn its capacity: each second in a small cell, and every 30 s at 750,000 replicas. Services that lack replicas have their own line,
in order of the share of the promised rate that they lack. The first takes all that it lacks before the second is asked; room is not dealt out replica by replica.

Ordering is not enough by itself. Hosts that die together were last measured up to a second apart, so the first to be overdue would give its services the room. They now become overdue in one entry.

## Silence

Starting a replica is safe, and stopping one is not. So a silent host's replica can get a stand-in, which goes when the host returns.

| Option | Verdict |
|---|---|
| A stand-in after any 3 s of silence | Not built. Every slow restart of an agent would start a copy of all its replicas |
| Go by the age of measurements | Not built. In an overload hosts are heard but late, and a stand-in for each replica would feed it |
| Servers hear nothing of the host, and its callers fail or its peers suffer | Chosen |
| Keep the brake, and rely on stand-ins for a lost zone | The first plan. But reserved jobs are stop-first by default, and would still have waited six minutes |
| Lift the brake where the silence is the hosts' own | Chosen, with "own" widened from a quarter of the fleet to under half. The quarter guarded against lower relays, which servers now see |

The cost: a zone that is cut off whole, and serves on, now has its stop-first replicas replaced after 15 s, as a single host always did. Replicas with volumes never are.

## The state machine

`ledger/src/replacement.rs` replaced the set of places that drains waited for, and the changes `Forgo` and `MakeWay`. The conditions for stopping a replica were kept as they were, since each has a test
and a bug behind it. `Trust`, `SetBar` and `FreeKeptRoom` remain: they are about the successor or the version.

## Measured

Single runs of a debug build on a shared machine, with no routers. A third of the hosts lost power, with a server and a relay.

| Cell | Every replica back |
|---|--:|
| 9 real hosts under load, with the leader | 17.2 s. The two services whose failures were read had none after 2.2 s |
| 300 hollow hosts, 210 replicas | Between 16 and 21 s |
| 4,000 hollow hosts, 210 replicas | Between 16 and 21 s |
| 4,000 hollow hosts, 59,400 replicas; 30 of the 900 services were read | 24 s |

A service with no other replica kept its dead endpoint until then. The reconciler's CPU was not measured again, and nothing was run at 750,000 replicas.

## What went wrong

- Moving a best-effort replica successor first made three crowded services chase each other between two hosts. The old host still looked crowded while the leaver served on. A host with a leaver now gives up no other task.
- A job at rest was visited up to a second after its breach ended, so `at_risk` lasted longer. A job stays active while a bout is on record.
- The simulator's restarted servers never missed a host that they had not heard, unlike real ones. Two of 40 seeds failed for that.
