# Catching up after an overload

**The code described here was not merged.** It is on the branch `wip/catchup`, at 3b3b87c5. It never met the goal, and only the feed's and the planner's tests were run on it.
The first row of the table is the design that is in the product.

**Problem.** After `lab scale overload starve --hosts 20000 --relays 8 --rig-cpus 11 --batch-rate 2000`, windows must be exact within 60 s.
**They still are not.** Counters in the servers and relays (commits 855bb098 and 42808668) showed three causes.

- **Slow.** The history's lock was held 75-88% of the time. Hosts make 20,000 deltas a second and a server took in at most 29,000, against a backlog of over a million.
- **Lost.** With 1 MiB, the fullest hollow hosts dropped deltas within 16 s of the overload's end, so no slower recovery could be exact. A real host keeps 16 MiB.
- **Refused.** A merged bundle is refused whole if one of its deltas has been counted, and then each comes back alone, at 200-400 µs of the lock.
  Probably a resend overtakes the queued bundle by another relay; that was not traced.

## Runs

One run each, on a 32-core AMD EPYC VM. About 44 million task-seconds were owed at the worst. None of the runs became exact.

| Design | Millions owed after 56 s | At the run's end | Deltas lost | Deltas in refused bundles |
|---|--:|--:|--:|--:|
| 46eec05c | 24 | 23 after 64 s | 372,000 | 59,000 |
| Each old second goes in one turn of 8, oldest first | 41 | 41 after 60 s | 281,000 | 207,000 |
| Also no copy of the history while a queue stands | 35 | 35 after 80 s | 478,000 | 267,000 |
| Also 11.5 s before a backlog is resent, 2 MiB on hollow hosts, twice the relay's queue, and one visit for a cell and its corrections | 27 | 15 after 80 s | 0 | 0 |
| The same with 12 turns | 10 | 0.5 after 76 s | 0 | 0 |

The four changes of the fourth row were not measured apart. The last run's lock was also less busy before the overload (12% against 18%), so some of its gain may be chance.

## Wrong guesses

- **That turns alone would help.** Sending the oldest first exposed queued deltas to the resend timer, and resends took up to 40% of the lock.
- **That a hash map of the counted deltas would be faster.** A noisy microbenchmark showed no gain. Its profile was flat, and a late delta cost 7-13 µs even when perfectly merged.

## Next

1. Shard the history: one lock allows about 40,000 deltas a second.
2. From 8 to 24 s after the overload, about 14,000 single resends to each server take a quarter of the lock, while the backlog hardly shrinks.
3. Hosts that miss turns leave a long tail, in which the lock is partly idle.
