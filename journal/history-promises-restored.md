# What the agreed history had weakened

[The agreed history](agreed-history.md) gave three worse answers than release 0.5, and several tests had been loosened to accept them. A model that compared the two
releases found them. This entry covers AHI-4, AHI-5, promise L16 and TRY-2. All figures are from simulated time, and none of the changes was timed at scale.

## Coverage beside an agent's restart (AHI-4)

An agent's first and last seconds are never whole, so the ledger's tasks on that host are charged as holes. The host had also reported those tasks.
With k such tasks of n, coverage was n/(n+k) where it should be (n-k)/n. A service's only replica showed 50% for a second that may have lost any number of requests.

| Option | Outcome |
|---|---|
| The host vouches for neither second | An agent cannot know that a second is its last |
| Mark each hole with whether its host closed the second | Needs no list of tasks. But a task that ended while the agent was down is in no cell, and its mark would cancel another host's task: 0 where the share is 0.5 |
| Keep each host's last list of tasks in the books | Exact. Each seal would write 750,000 more job numbers at 50,000 hosts |
| Charge a doubt with every delta, and lift it with the next | Exact, at two map updates for each task and second |
| **Keep those lists in the leader's memory, and charge a doubt only for what is still owed at a seal** | Chosen. A sound host costs one short list, and adds no doubt to the books |

A *doubt* is a task that is both in a cell and in a hole. Doubts are stored beside the holes, and cancel as those do. A query expects such a task once, and takes it as unmeasured.

Coverage can be too low in two cases. A new leader has no lists for the last 3 s, so it doubts all that the ledger has on the host. And a doubt takes a whole task off, even if the host had not vouched for it yet.

## Attempts after a report's end (AHI-5)

A report's period ends where the history is settled, but its batch attempts ran to the present. Release 0.5 had the same rule, with a shorter gap.
Attempts now end with the period, which widens to a rollup's end if that holds them. So a task that has just finished shows about 5 s later.

## Resends after a relay's death (L16)

A host took a delta for lost only once the third after it was heard, and each relay held a resent delta for a second.

Shortening the wait only when a host changes relays would not help when a top relay dies, since hosts do not see that. The wait of three is needed only where relays reorder deltas: for resent
ones, and while there is a limit. So a delta that was sent once, under no limit, is now lost as soon as the next is heard without it. That alone leaves it 3 s late, since the hold makes it miss a seal.
A relay with under 1,000 hosts and no limit now holds resends for 200 ms, because its hosts get their receipts together. Large or limited relays hold them as before.

The lost second now shows 2 s late, and the relay's three hosts resend it as one bundle. Each level of large relays adds up to a second. The cost: if a relay pauses for 1.5 to 3.5 s, its hosts now resend a
second that would have arrived by itself.

## Failures that both sides saw (TRY-2)

The most misses took each failure at a proxy for a request that never arrived. A 500 then counted once for the callers, and once more as a request that only the hosts saw.
Eight of them in 1,000 requests gave 16, and `unknown` for a p99 promise that was kept.

The counts alone cannot tell this from eight refused connections beside eight failed direct requests, so no change to the formula is sound. Routers now count the failures that a replica answered.
Older routers count none, which gives the wider bound.

## The tests

Fourteen tests of wrong clocks and outages were written again for the new history, and the splits' tests again ask for the exact coverage in mid-run. The tests of copies and joins stay deleted, with those mechanisms.

One old check no longer holds. If the servers' time leaps forward by more than 25 hours and comes back, the seconds from 3 s before the leap until the return keep their counts and get no coverage.
Release 0.5 covered them if the hosts' dates had stayed right. Settling them on the return would overstate coverage, since the ledger has by then forgotten the tasks that ended in them.
