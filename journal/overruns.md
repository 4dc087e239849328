# A neighbour that overruns its reservation

## The problem

`lab sizing --greedy` gives the rest of a host to a reserved job with a busy thread on every CPU. The service beside it
was sized correctly, and its p99 went to 1,011 ms. Weights in proportion to reservations give a service its share on
average. Its bursts need more than that for a moment, and a neighbour that is always runnable leaves none.

Whatever mends this must not throttle reserved work, nor take its reservation away.

## Options

Bare cgroups on 4 CPUs (154fa96, 12 s a point): a service of 0.5 ms requests with the weight of 2 cores, beside four busy
threads that reserve 2. The service uses 1.8 to 2 cores, and a request is late after 25 ms. The last column turns the
roles round: a reserved service that needs 1 of its 2 cores, beside a guaranteed task with four busy threads.

| The reserved job has | Late, on a VM | Late, on a busy workstation | A reserved service, on the VM |
|---|---|---|---|
| Equal weight (the baseline) | 0 | 54% | Gets its core, none late |
| 1/4 of the weight | 0 | 0 | 0.68 cores, all late |
| 1/16 | 0 | 0 | 0.21 cores, all late |
| 1/64 | 0 | 0 | 0.06 cores, all late |
| `cpu.idle` | 0 | 0 | Not run |
| A quota of 2 cores | 0.01% | 97% | Not run |
| A set of 2 CPUs | 7.1% | 0.5% | Not run |

A quota and a CPU set are throttles, left half a core idle when the service used 1.5, and did not reliably help: the
neighbour still runs when a burst comes. Exclusive cores were not built, since most reservations are fractions. A fixed
low weight protects the service, and lets one overloaded service starve a cache that is well within its reservation.

So **the weight is low only while a task is ahead of its reservation** (d9997c9). That keeps the first column's gain and
the last column's baseline. It applies to guaranteed tasks too, more mildly, so traffic above one promised rate does not
break the promise next to it. Waiting for a promise to be at risk was not tried: a weight costs nothing until there is
contention, so there is nothing to save by acting late.

## Where the line is

The first version drew it at the reservation, and passed three trials before it failed one. That service reserved 1.1
cores and the greedy job 2.9. Our reading is that the agent and the servers took the tenth of a core that the job would
have overrun by, so it kept its weight. With the line at 90% (5ebd24f) the same trial passed four times of four.

| `lab sizing --greedy`, p99 over 20 s against 25 ms | 3,000 requests of 0.5 ms a second | 500 of 2 ms |
|---|---|---|
| Weights never change | 9, 138, 1,002 and 1,002 ms | 31, 36, 54 and 601 ms |
| The line at 100% | 7 and 7 ms | 57 ms |
| **The line at 90%** | See [0.1.0's figures](measurements-of-0.1.0.md#sizing) | 14, 16, 18 and 19 ms |

The price is that a reserved job which wants all of its reservation is sure of only 90% of it, beside a service that
overruns its own. Counting only the time in which it waits for a CPU would close that gap, and was not tried.
