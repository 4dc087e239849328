# K32: a restarted follower grew by 34 MiB in the hour's soak

**Looked into, and still not traced.**

**Found by** [the hour's soak](../measured-at-scale.md#the-hours-soak) of 4,000 hosts: from 656 to 690 MiB in 24 minutes, most of it in the first 13.

**Read.** The fleet's digests and calls, the hosts' usage charts, the feed's tracker, hearing, rosters, debts and record of deltas, the history's unwritten parts, and the log's cache.
Each has a limit in size or in age. That server's disk went only from 266 to 268 MiB, so its ledger did not grow either.

**Run,** once, for 20 minutes: 1,000 hollow hosts with 3,000 reserved replicas, and over four reads a second at each server, each on a new connection. The leader was killed and restarted first.
These are each minute's median of anonymous memory, in MiB.

| Minute | 1 | 5 | 10 | 15 | 19 |
|---|---|---|---|---|---|
| The restarted follower | 34.1 | 35.8 | 36.7 | 37.1 | 36.8 |
| The other follower | 34.2 | 35.6 | 36.5 | 37.0 | 36.3 |
| The leader | 40.1 | 42.2 | 43.1 | 43.9 | 44.0 |

The followers gained 3 MiB and then levelled off. The usage charts fill for 15 minutes after a start, to 7 MB with 4,000 hosts, which may be part of K32.

**Left.** That run had no batch work, deploys or latency windows, so it says nothing of those. Gaps in the allocator's pages remain the guess. It would take the hour's soak, with live bytes counted, to tell.

**At 50,000 hosts** [an hour's soak](../an-hour-at-fifty-thousand.md) could not tell either. The followers were level from minute 5 to 25, but the restarted one never caught up, and its growth of 5 GiB hides any small leak.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
