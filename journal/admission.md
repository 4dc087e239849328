# Admitting on measurements

## The problem

A budget of declared cores says little. Owners guess, a quiet service looks free, and a host whose reports lag looks as
idle as it was. Three trials on real processes, `lab packing`, `lab sizing` and `lab herding`, showed where each first
design fell short. Unless noted, figures are single runs on 8-core VMs with a 4-core host.

## Headroom for services that are not yet measured

The first design filled a budget to the last millicore. Ten idle services that declared their bare use were admitted on
three cores, and all collapsed at their promised rates. Seven hold on most machines, and eight on the fastest.

| Option | Of those ten | One core on a one-core host | Share of 32 cores |
|---|---|---|---|
| No headroom (the baseline) | 10, all broken | Admitted | 100% |
| A fixed 25% margin in the budget (not built) | 7 | Refused | 75% |
| 0.35 × √cores of unmeasured services, largest excepted (f2d44b2) | 8 | Admitted | 94% |
| **The same with 0.45** | 7 | Admitted | 92% |

The square root is the staffing rule for pooled queues. The price is that an owner who has already added slack pays
twice: declaring 0.55 cores for a use of 0.43 admits 5 where 7 hold, and that misses our mark of 80%. From a declaration
alone the two owners cannot be told apart, and we chose to err towards the promise.

## Learning from a trickle

Services declared half of their need, and got 5% of their promised traffic while others were submitted.

| Design | Admitted | Held |
|---|---|---|
| Extrapolate, taking a request under load to cost 60% of one in a trickle | 8 | No: every window was bad |
| Also start a twin of a grown service at its size | 7 | No: 23% of windows were bad |
| Also take 80% | 6 | Yes, and 7 did not |

The eighth service had slipped, at its declared size, into the room that the others' growth had left. A regression of CPU
on rate was considered and dropped: at a steady trickle the rate hardly varies, so there is no slope to fit.

## Herding

Charging each placement at once was enough with reports 5 s late, because those hosts are stale. With 2 s it was not.
The lagging hosts were just fresh enough, and the punctual ones reported the CPU that the burst itself cost, so the
hot hosts looked *better*. They took 87 of 200 guaranteed jobs in one run, and in another 47 best-effort jobs that did not
all start within a minute. A penalty on age above 1.7 s, a slow rise for foreign CPU, and recalling starved tasks gave 0 on
hot hosts in 12 runs. In those runs the hot hosts' data may also have been over 3 s old, so a unit test pins the penalty.

## Wrong guesses and open ends

- The first packing runs stalled for a second at the step to full load, and we blamed the kernel for packing threads onto
  one CPU. At least part of it was the lab service, which stalled on huge-page faults. The trials still leave 5 s
  unjudged, and report them apart.
- A cold start counted as a spike, and barred the host for 15 minutes in two of three sizing runs. The first ten busy
  windows no longer count.
- With no pause between resizes, a service beside a memory streamer was resized 15 times in two minutes, since the
  streamer changed its CPU per request.
- Sizing aims at 75% use for every service. It does not learn how a tail grows with load, so a very tight target may
  need more than it gets.
- Beside a reserved job with four busy threads on a reservation of under two cores, a service using 1.6 to 2 cores broke
  its promise in all three runs that filled the host. Weights alone did not give it its share. A quota on reserved work or
  exclusive cores would, and neither was tried.
