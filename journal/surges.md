# Refusing a surge, and routing by true load

Covers SGS-5, and the backlog of a paused proxy.

## The problem

At four times its promised rate, a service behind a gateway answered 0 to 7 requests a second in time. HAProxy with a tuned queue had 1,280.
And 16 quiet callers chose replicas hardly better than chance, since each had almost no open requests of its own.
Both need the same fact, which no quiet caller has: how many requests are open now.

## Who knows the load

| Option | Verdict |
|---|---|
| Each caller goes by its own answers | Kept for a caller with a fifth of the traffic or more. In the model, 16 such callers have 1.9 times the p99 of one. 200 HAProxies with queues collapse, since a limit of 2 for each is 400 |
| The load comes back with answers, or by probes in the background | Not built. A quiet caller's last answer is many service times old |
| The agent's count at the port | Not built. It takes a question to each of several hosts, and cannot book the request that is about to come |
| A proxy before each replica | Not built. It adds a hop to every request, and cannot choose among replicas |
| **One router counts for a group of replicas, and callers ask it** | Chosen. Three datagrams and a round trip for a request |

The cost is bounded by asking only when it can pay: while a tenth of the requests take over an eighth of the target, or after a stall or a late request.
The round trip must be under a quarter of the usual wait, or of the target once requests are late. A quick service sends no datagram, and a lone gateway ten a second.
The coordinator only advises. The caller's balancer still weighs errors, stalls, slow starts and canaries, and a caller that hears nothing goes on as before.
A booking lapses after four targets, which covers lost datagrams and dead callers with no protocol.

## What is refused

| Option | Verdict |
|---|---|
| A queue in the proxy, with a timeout | Not built. It refuses for every stall that outlasts the timeout, and needs a limit that suits the program |
| Refuse while answers are late | Not built. The answers come a whole queue later, so at ten times the rate it swings far past the target |
| **The promised rate always passes. The rest passes up to a limit on open requests, once the service has been late** | Chosen |

So no stall, slow version or burst can get a promised request refused, and no refusal is a miss. That has two prices. The bucket holds a second's requests, so the first second of a surge is mostly late.
And a service whose capacity is below its promised rate still collapses.

The limit is the number of requests that were open, scaled so that the p95 lies halfway between its calm value and the target. Wrong guesses, all found by the seeded model in `core/routing/tests/surges.rs` unless a run is named:

- **Every caller asked, however busy.** Two gateways then spent their own buckets first and the coordinator's after, and had no timely answer for 3 s. Now a large caller keeps its own verdict, and asks only for loads.
- **Only answers set the limit.** With 200 callers the first late answers were themselves seconds away. Now 16 overdue requests, with no timely answer for a target, stop the excess at once.
- **A caller asked only while a request of its own was overdue.** On real processes, 200 routers at 4 requests a second each had no timely answer in 8 s. The model lost 3.5 s, and now loses 1.3.
- **The limit was lifted after 250 ms without a refusal.** At 1.2 times the capacity it came and went, and gave 0.88 of the capacity. It now holds for a second.
- **The p95 alone set the limit.** Where a few requests take most of the target, that starved the replicas: 0.86 of HAProxy in a run. The p95 now counts as at most twice the mean.

## A paused proxy's backlog

The kernel says how long a new connection's bytes have lain unread. That wait now counts in the callers' latency, and a request that is late already takes one of few places: half a target's worth at the promised rate.
To release the backlog at the promised rate would have kept every request in it waiting for the whole pause. A request on an older connection is not timed so, which would cost a system call for each.

## Measured

All runs are of test builds on three CPUs of a busy machine: two replicas of the Go service, and one CPU for the clients and all their proxies.
The command is `tailbound-proxies surge --services go --idempotent false`. The promised rate is 0.4 of the capacity, and the figures are timely answers a second from the surge's third second on.

| One caller, `--work 4 --slack 2 --seconds 5` | Promised | HAProxy, 2 open and a 20 ms queue | Router | Router's first second |
|---|--:|--:|--:|--:|
| Twice the rate | 234 | 441, 439, 460 | **371**, 426, 437 | 464, 457, 387 |
| 4 times | 240 | 564, 518, 548 | 596, 567, 596 | **112, 60, 168** |
| 10 times | 226 | 614, 560, 558 | 553, 536, 548 | **147, 91, 95** |

At 4 times, HAProxy had 492 with 1 open and 20 ms, and 538 with 4 and 10 ms. One pair is under the aim of 0.9.

| Many callers | One HAProxy | A HAProxy each | Routers |
|---|--:|--:|--:|
| 16, 4 times a promise of 109, `--work 8 --slack 4 --idempotent true` | 283 | 13 | 285 |
| 200, 4 times a promise of 37, `--work 25 --slack 10`, 20 s | | | 78 |
| 200, 10 times, 24 s | 95 | | **79, 67, 69** |

**The aim of 0.9 is not shown for 200 routers.** Their first two seconds had almost no timely answers, and the means include more of that start. Their one CPU was full for several seconds of each surge.
With higher rates it stayed full, and 50 or 200 routers then had between 0 and 188 timely answers a second. Those runs cannot tell the rule from the rig. The model gives 200 callers over 0.95 of the capacity from the third second.

| p99 in ms, half busy: `queues --work 6 --slack 2` | Before | After |
|---|--:|--:|
| One caller | 43, 58, 38 | 51, 45, 47 |
| 16 callers | 63, 67, 54 | 48, 53, 42 |

That is with two replicas, and no batch work. With six, the model gives 20 ms for one caller, 20 for 16, and 37 for 16 that hear no coordinator.
For a service that does no work, `cost` gave 9,198, 9,095 and 10,346 requests for a second of CPU before, and 14,024, 11,762 and 16,978 after. Nothing here explains a gain, so that shows only that no large cost was added.
The cost of a request that asks was not timed by itself.

Faults at peak traffic were run once before and once after, on CPUs shared with builds. Half of the traffic takes the other path.

| Fault | Failed | Late | Late on the other path |
|---|--:|--:|--:|
| Gateway paused for 5 s | 3,882 → 3,756 | 3,094 → 1,955 | 172 → 9 |
| Gateway killed | 63 → 28 | 2,153 → 2,227 | 903 → 214 |
| Router paused for 5 s | 3,103 → **4,346** | 2,992 → **4,210** | 2,745 → **3,431** |

In the last, the starved service was already `broken` when the pause began, in the run after only. It needs repeating on quiet CPUs.

A model that had not written the code tried a promise of 100 a second at 150 ms. Nothing was refused at twice the rate, or for stalls of 0.5 s. At 12 times the rate, over 100 a second were timely with either host cut off.

## What is left

- That tester's first three seconds had 39, 4 and 81 timely answers. A smaller bucket would shorten that, but would refuse bursts that are within the promised rate.
- In its steady surge 3 to 15% of the admitted requests were late, so `report` says `missed`. The limit aims at the most timely answers, and not at the promise's own quantile.
- A coordinator has no stand-in until its replica is withdrawn.
- A flood from one client gets the other clients of its class refused in proportion.
