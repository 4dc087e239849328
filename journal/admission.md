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

The square root is the staffing rule for pooled queues. It made an owner who had already added slack pay twice: declaring
0.55 cores admitted 5 where 7 held, and declaring 1 admitted 3 where 4 held. It also knew nothing of the promise. So we
measured how full a host can be, with bare processes in cgroups (154fa96, 12 s a point).

| Request, target | Services | CPU in use, and the worst service's late requests |
|---|---|---|
| 0.1 ms, 10 ms | 4 | 79%: 0; 89%: 0; 95%: 42% |
| 0.5 ms, 25 ms | 7 | 75%: 0; 86%: 0; 94%: 2.0% |
| 2 ms, 25 ms | 6 | 72%: 0.03%; 82%: 0.24%; 87%: 0.6% |
| 5 ms, 50 ms | 4 | 65%: 0; 75%: 0.27%; 84%: 1.5% |

The limit follows the request's share of its target, as queueing theory has it, and a declaration gives an upper bound on
that share: `cpu` over the rate. **8% of the use plus 6 cores times that share** fits the table (8efdff4). The square root
stays as a cap, since a roomy declaration at a low rate makes requests look heavy.

For a while whole cores got no headroom, on the argument that nobody's bare use is exactly 1.000. Then a service that did use a core,
and declared it, was admitted four times on four cores, and broke. They are taken at their word again (e1bfaa9), at the price of a fourth
service that would usually have held. Two exceptions remain. A declaration that would have each request compute for over half its target
cannot be the bare use. And two services of the default size may share two cores, or the smallest host would refuse a new user's second job; if
both really use a core, they break.

## What can be known of an idle service

| Source | Verdict |
|---|---|
| Its declaration | All there is at first. A rule that sees nothing else admits one number for every true cost, and that number is safe and within 80% of the best only over a range of about 1.25. Headroom slides the range and cannot widen it |
| The budget, as the bound on the best packing | No excuse. It bounds reservations, and `cpu` is only a first guess at those. The trial's sweep now runs with no scheduler at all, and without the cost of exporting spans |
| Readiness checks | They skip the handler's work. Not built |
| Made-up requests | They could change a user's data. Never |
| A trickle | An upper bound, close for some programs and far off for others. It has [its own page](sizing-from-a-trickle.md) |
| The same program elsewhere | The largest gain. It used to raise only new submissions; now it also lowers them, and resizes idle twins that are already admitted |
| Admitting few unmeasured services to a host | Safe for stingy owners, and fails every honest one. [Built and removed](too-many-admitted.md) |

A twin lowers only an identical guess. Lowering any would admit `cpu = 64` at 0.5 cores because a sibling is cheap, and
overrule an owner who knows of a difference. The first search for twins walked every job, which took 70% of the admission
lane with 4,500 services; the ledger now indexes resized jobs by command.

## Truthful declarations

With no traffic, declaring what a service uses alone met the mark for the lab's CPU services: 7 of 8, 6 of 6 and 3 of 3 on the final program, and 6 of 6 and 5 of 5 earlier on a busy workstation.
Real programs held and fell short: gunicorn 6 of 9, and on the workstation Node.js 6 of 9. Their sweeps run with tracing off, which flatters the best packing; we did not measure by how much.
Two runs on the workstation broke. Six fsync services did so on a disk that builds were using, where two plain copies broke too. And after a pilot, the last of six Node.js services met its
full rate with a cold compiler on a full host, and needed 12 s to recover. A size that a warm twin teaches does not cover a cold start.

## How full to size

A host of measured services is only as full as their reservations are, so the sizing target is also the packing limit.
Services declared 0.25 or 1 core, and the first had a trickle or its full rate for 50 s. Each figure is one run, judged
over 20 s, and the best packing was found on the same VM.

| Target | Service | Admitted | Best |
|---|---|---|---|
| 80% (046dc3d) | 0.5 ms | 7, 6, 7, 7 | 9 |
| | 2 ms | 6, 7 | 7 |
| | 0.1 ms and an fsync | 11, 9 | 14 |
| **85% (21a90a0)** | 0.5 ms | 7, 7, 6, 6 | 8 |
| | 2 ms | 7, 7 | 8 |

All held. We had expected the best packing to be about 87% of the CPU, and 80% sizing to clear the mark; on a quiet VM
cheap requests held with the CPUs all but full. We stopped at 85% because CPU per request has been seen to rise by a
quarter when a host fills, and a promise that breaks is worse than a core that is left to batch work.

## A size that settles

With no pause between resizes, a service beside a memory streamer was resized 15 times in two minutes, since the streamer changed
its CPU per request. With a minute's pause there were 14 in 20 minutes, and with a wider band after each change (dd2aed3) still 13. Each
of those rules judged the present against the size, so any swing wider than the band went through. Now a size shrinks only to what
its recent *peak* cost needs (e1bfaa9). That alone would keep the cost of a cold start for an hour, so a size from the first 40 s of a
level of traffic counts as a guess, and is corrected once.

| Resizes in 20 minutes at a steady rate | A cached table | Flask | Node.js | fsync |
|---|--:|--:|--:|--:|
| Before (0391ac5) | 24 | 4 | 4 | 0 |
| **With the peak (cd7557a)** | 4 | 2 | 2 | 0 |

Both ran at once on a busy workstation, on 3-core hosts, beside `gzip` for 100 s in every 200. After the first minute the second had two resizes in all, both upward.
The price is room: the table's service ended at 1.02 cores, where the old rule had swung between 0.33 and 0.83.

## The link

Bytes per request are learned as CPU is, and are far steadier, so a trickle is enough. On a loopback link shaped to 100 Mbit/s, with
16 KiB replies, a limit of 80% admitted three services that sent 78 Mbit/s, and their p99 was 26 to 86 ms against 25. That link also carried
the requests, acknowledgements and spans, so a real one would do better, but we took 70% (4e15eaa). Only a shaped link has a rate that we
trust. A disk's capacity depends on the pattern of use and could only be found by loading it, so it has no budget.

## Spreading again, and stale reasons

Both suspicions were real. Replicas stayed crowded after a drain, and a blocked job kept its first reason. The first cure
moved any crowded replica to any newer host (047c341). The promise check counts that as a needless replacement, and it is
right: now only a replica that once had to leave moves (3709140), and only to a host that opened after it was placed, so
it cannot undo a move away from a bad neighbour.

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
- A replica whose tail is over target on a crowded host gets one step of room, to 62% full. We left out hosts that are not
  crowded, where a slow dependency would inflate it for nothing. This is tested only on the modelled cluster. The room
  is given back after 15 quiet minutes, so a service that needs it for good may have to earn it again.
- An idle twin is resized once. If its teacher's size changes later, it follows only when it has traffic of its own.
- We had packed only the lab's service, which starts at once. Idle gunicorn services were refused after three or four of seven, because
  Python's start-up made the first look busy with no spans. Another run stopped at one cold request that took 98% of its target. Neither bars a host now.
- The wait before a shrink starts again whenever the mean rate doubles. If traffic begins halfway through a window, that can be 25 s late.
- A greedy neighbour has [its own page](overruns.md).

## When a neighbour's tail counts

A service's bad tail always bars a replica that would bring the host's committed work to over 70% of its CPU. Short of that, it depends on
whether the service *waits* (it uses little CPU for the time that its requests take, and no disk), and on whether the trouble is *everywhere* (most of its replicas on other hosts have it too).
For a spike, the replicas that served at the time count, even if they have ended since.

| The service's trouble | Does not bar a new promise if | Does not bar a replacement, a deploy or growth if |
|---|---|---|
| Its tail is bad now | It waits, and that is everywhere | It waits. Or it uses no disk, and is saturated or bad everywhere |
| One spike | It was everywhere. Or it waited, while another service on the host held | Always |
| Spikes that recur | It waited, and they were everywhere or another service on the host held | Always |
| It answers with errors, but in time | Always | Always |

So a broken service, a slow route or a slow dependency closes no hosts, and two overloaded neighbours can both grow. A spike of a service's only replica, alone on its host, still closes that host.
So does a spike from before the leader's process started.

## Large deploys

Services of thousands of replicas are planned one at a time, so several that deploy at once wait for each other. Small jobs wait only while one is applied.
These are three runs of `tailbound lab scale api --hosts 4000 --seconds 5 --snapshots 0 --samples 1 --operations --deploys 4` on [the second release](../docs/performance.md#the-measured-build).
The hosts are simulated, and share 16 cores of a busy virtual machine with the servers.

| Answered | Milliseconds |
|---|---|
| 500 small jobs a second while the four largest services restart and roll back, p99 | 53, 40, 46 |
| The last of those four restarts | 499, 519, 500 |
| 900 services, from about 3,700 replicas down, submitted eight at a time, p99 | 150, 187, 160 |
