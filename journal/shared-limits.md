# Replicas that share a limit

## The problem

A model that tried 0.5.0 as a new user ran two web replicas before one store, which serves about 320 requests a second.

- `capacity` tested one replica, doubled the result, and said that 549 had held. At 494, 99% of the requests were late or failed.
- A deploy's load test doubled its rate until it missed. The miss was the store's, so 3.5% of the live requests were late too.

Both have one cause: the model took a replica's limit for its own.

## What is proven

Each point of a profile now also keeps the total that all replicas served in time. The proven rate is the highest such total, but no more than a point's rate times the replicas that are left.
A load test drives one replica, so its total is its own rate. The estimate still multiplies, and is labelled as an estimate.

`holding` may rest on the estimate. It now multiplies only for a job with no dependencies whose requests mostly compute. Dropping the product for every job was considered and not built:
a load test could then never show that a service of many replicas holds, which is its documented use.

## A test beside live traffic

No test can find the limit of a shared queue without harm. At the limit one request in a hundred is late, and live requests wait in the same queue. So the test must stop short.

| Option | Why not |
|---|---|
| Stop when the live replicas' hosts report strain | That was the rule for neighbours on one host. A window closes after a second, and a doubled rate queues for the whole target within 0.1 s |
| Send at most the promised rate less the live rate | Nothing says that the dependency can bear the promised rate. That is the first bug |
| End a step when three requests in flight are slow | By calculation, a program with exponential times of 20 ms trips that at about 150 a second, with no queue at all |
| Treat every test so | A test could then never refuse a version that is too slow. Queues of half the slack come at about half the load at which a p99 fails |
| **Rise by a quarter, and end a step when four requests in a row are slow and no later one has passed them** | Chosen |

The first form turned back to 0.875 of the rate that queued. That is above the last step that held, so some seeds queued four times and proved nothing. It now turns back to 0.7.

`crates/core/lifecycle/tests/shared_limits.rs` models the store with random arrivals. With live traffic at 20 to 70% of its capacity, under 0.5% of live requests are late in each of 80 runs.
The old search makes over 2% late at half of the capacity.

## What it costs

A careful test proves less, and refuses a version only if it misses at the lowest rate, or if its CPU cost rules the rate out. Such a service stays on probation until its traffic supports the promise.

A first version that calls something outside the cluster cannot be told from one that sleeps, and has no live replicas to show that it waits. The manual says to add its test later.
