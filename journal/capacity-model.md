# One capacity model for each program

## The problem

Admission trusted declared cores. A Node.js service that used 0.55 cores for 280 requests a second had its promise raised to 5,000 and then
to 50,000, and both were shown as `holding`. At 2,000, 96% of its requests were late. A cold replica was sized at three times its need, which
blocked its own deploy. Five files each guessed what an unmeasured service uses, and all that was learned of cost lived in one server's memory.

## What is kept

A profile in the ledger: up to 24 points, each one replica at one rate, with its CPU, mean, 90th percentile and tail, and where it came from.
Traffic and [load tests](load-tests.md) give the same kind of point, so one model reads both. Points are a third of an octave apart, and go through the log
only when one is new or has moved by 5%. Admission reads a profile in constant time, however many replicas there are.

Every answer is a range. The safe end is promised and the other end refused, and a promise in between waits on probation. That replaced the
constants for what a trickle saves, which described a machine.

## How many requests at once

CPU does not say how many requests a program can serve at once. These were considered, all but the last two on paper only.

| Evidence | Verdict |
|---|---|
| Answers a second, by the number in flight | Biased unless times are exponential. One worker with even requests looks like 1.8 at a quarter of its load, since two overlap only for the rest of the first |
| The gap after an answer, by the number left | Exact for a queue, and twice too high for an event loop that interleaves |
| The fastest burst that was served | A true lower bound, but it picks the cheapest requests, and gives half of the limit with eight workers |
| The busiest thread's share of the CPU | A pool that reuses its last thread looks like one thread under light load. So does any server behind one connection |
| **Whether main threads do the work** | Node.js, gunicorn, nginx and Redis work on their processes' main threads, and pools never do. Then the leaf processes are the workers. Node.js with tracing had 77% to 90% there. It gives the upper end |
| **The fewest workers that explain the tail** | One worker at a quarter of its load has a p99 of over twice its mean. A shorter tail proves more workers, and a longer one proves nothing. It gives the lower end, and is used only if the counts of windows vary as random arrivals do: an evenly paced client never queues |

## A formula against a fitted curve

The formula is a queue of several servers, with Sakasegawa's chance of a wait. The rival fits `base + slope × rate / (limit − rate)` to the same
points by least squares, and offers nine tenths of where that meets the target. It is `crates/lab/admission/src/fitted.rs` in 2940c6e.

Both were written before these runs. Bare sweeps of the same programs had been looked at, for the size of the savings under load, and neither was fitted to them.
Each program had two CPUs and its client two more, six programs at once on an otherwise idle 32-core VM, twice. Traffic was 15 s at a twelfth of the limit, 15 s at a sixth
and 60 s at a quarter, so that the curve had points to fit. Figures are the estimate over the best rate of a sweep in 12 s steps.

| Program | Formula, from traffic | Curve, from traffic | Upper end | Curve, from a load test |
|---|---|---|---|---|
| gunicorn, two workers that compute | 0.67, 0.70 | 0.98, 0.22 | 1.7, 1.8 | 1.03, 0.98 |
| gunicorn, four workers that wait | 0.95, 0.87 | 6.6, 0.22 | 9.2, 8.8 | 1.00, 0.98 |
| Node.js | 0.88, 1.07 | none, 4.4 | 3.0, 3.9 | 1.01, 1.01 |
| A JVM, four threads | 0.55 | 0.22 | 4.0 | 4.2 |
| Go, uneven requests | 0.89, 0.57 | none, 0.43 | 3.6, 1.9 | 1.21, 1.07 |
| nginx | 0.64, 0.46 | none, 0.23 | 1.9, 1.5 | 1.17, 1.11 |

At a quarter of the limit the tail is flat within its noise, so the curve fits the noise: it found no slope three times, and was otherwise between a fifth and six times
the truth. Near the limit it is good, but then a measurement is better still. The formula stayed. The truth was inside its range in 10 of 11 trials.

**The aim of 0.70 to 1.05 was met in 5 of 11.** Five were lower and one was 7% over. nginx is low because its requests get far cheaper under load, which the
safe end must not count on. The JVM's tail is its collector's, which looks like a queue. The upper end of workers that wait is far off, since
nothing short of reaching it tells them from an event loop.

## Cold starts

A cost is trusted after 30 windows of traffic, and the means start again at 15. Until then its lower end is the cost over `30 / windows`, at most four, and a
replica grows only to that. A cold cost never replaces a warm one, so a deploy changes no size. The exception is a service that misses its target on a host
that other jobs crowd and has no warm figure, where waiting half a minute would keep every promise broken.

Half a minute was not enough for Node.js with tracing at 100 requests a second. It used 0.45, 0.33 and 0.27 cores after 5, 30 and 150 s, was sized at 1.14 by the second, and could then not be restarted on its
3-core host. So the cost is compared each time that a replica's age doubles. While it fell by over a tenth, it is still cold, and the next fall is taken to be like the last (93acaf1). That replica now keeps the core that it declared.
With the promised traffic from its start, and 0.3 declared, it went to 0.46 and then 0.57 cores for a use of 0.51.

What is left is light traffic and not cold: warm at a third of its rate it would get 0.9 cores, and needs 0.6. A fit of CPU to each window's requests, as 0.1.0 had, would by our arithmetic have an error
as large as the gain at this rate, and was not built. In its stead a deploy may start at the low end of the range.

The price is that an honest program which declared too little gets its full size after 30 s, where it took 8. It may overrun meanwhile, and newcomers are judged by its upper end.

## What `holding` takes

Direct proof is traffic within a tenth of the promised rate. That alone was not enough: services that each hold in turn on their idle neighbours' CPU all break together. So
the CPU must also be its own, and the verdict goes through the log before it is shown. That record is what keeps a job from ever being set aside.

At first free CPU counted as its own, since newcomers are judged by a resident's use. The first real run (`lab packing --declare 0.25x --distinct --traffic some`) broke that. Four services held, cold, on reservations
of a quarter of their use. Ten idle ones that declared as little then got their traffic, and shared the free CPU by weight: three of the four were broken for 21 to 24 s, and one for good. Now the CPU must be reserved, unless the
service is alone, and one that was alone reserves it when a neighbour comes (07b0f74). All four then held. On f18a4a8 all 20 kept their room in five runs, but in three the newest was late for 6 to 8 s. It had outrun its first reservation until moments before, so
its weight may still have been cut. We did not trace it. The price is half a minute or more of `probation` for a service that declares too little.

An overload was excused as `over_rate` even when 97% of requests failed. Now the promised rate must still be answered in time. We took
answers in time, and not answers at all, since a queue that is late for everyone breaks the promise for the promised requests too.

## What real programs found

We put other promises of the same kinds to the Node.js service, with its database and a real client. Each of these now has a test.

| Tried | Happened | Cause |
|---|---|---|
| A median of 0.5 ms, where it measured 2.6 | Accepted, and rolled back after it had served | A point had no median |
| A second target | Everything proven was forgotten, and p99's wait was held to the median's limit | The model knew one target |
| `stop`, then `apply` at 50,000 a second | Accepted | A stopped job's profile was not read |
| 1,700 a second, which broke, and then 600 again | Refused, since the replicas had grown to fill the host | Outgoing replicas kept their size |
| 1,700 once more | Not ruled out | The miss had been at 1,712 |
| Twenty replicas on a host that fits 16 | The advice was a rate fifteen times that asked for | It took the size for the obstacle. The test of 0.1.0 that shows it had been dropped |

## Which rules are needless

We switched 24 rules of sizing and admission off, one at a time. The tests noticed 11. Of the other 13, one is covered by the model's ceiling and went: adding a replica when traffic nears it. Two never fired, though they are needed: a changed cost
at a low rate was to rescale the higher ones, and void their proof, but a cold replica's cost crept in under their threshold. A load test with a cheap request thus stayed proof against any real traffic (46a3baa). They and three more got tests. Seven remain with none, of a line or two each.

So the model has made few rules needless. Most of the code is about what it cannot know: services with no traffic, hosts that took too many, and where to get the CPU.

One test of 0.1.0 could not be restored. A trickle with 0.04 cores of timers that run only under traffic was sized at 1.2 to 1.3 cores for a need of 1.2, and now gets 2, since there is no fit of CPU to requests.

## The estimate from light traffic

It is low because requests get cheaper under load. From a quarter of the limit to the limit, their CPU time fell by a factor of about 1.1 for gunicorn, 1.3 for Node.js and Go, and 1.5 for nginx. For nginx even a core that is always busy would give
only 0.6 to 0.8 of the limit at the cost that was measured. Dropping the margin of a tenth would put the waiting pool at 1.03 and leave Go and nginx under 0.7. Counting on a saving would make `holding` untrue for a program that has none. Both were worked out on
the measured points, and not built.

## Wrong guesses

- Traffic that was at risk throughout was filed as a guess, and so ruled nothing out: on a noisy machine the request for 5,000 was refused only for want of CPU, with no
  rate to offer. Such points now have an origin of their own, and their CPU counts.
- A host counted as crowded by others when a service's own two replicas filled it, because the digest's total and its residents are smoothed differently.
- gunicorn in an overload used 1.8 cores for 7 counted requests a second, since the rest had been given up. That would have passed for its cost and its limit. More CPU for fewer
  requests than have held now teaches nothing.
- The hour's peak was first kept as a ratio to the replica's present cost, and applied to the profile, which lags it by 5 s. A rise in cost then shrank the replica.
- We aimed at half of the 1,671 lines and 59 constants that sizing and admission had. With the report, the load test's verdict and the refusals, they now have 2,770 and 60, in the planner's `capacity/`, `admit.rs`, `usage.rs` and its seven files on sizing, proof, fit and headroom.
  The rules for a size went from 13 constants to 5, and the means from 19 to 8, but the model and the profile's upkeep are new.

## Not measured

Two sibling threads count as 1.25 cores. That is a usual figure, not ours: our machines hide their siblings, and only the modelled cluster tests the rule. On them
the same request's CPU time varied by a half with other guests' load, which is the largest error in every figure here.

## Large deploys

Planning 3,000 replicas on 4,000 hosts took 32 ms in one process, half of it in trying each grant on a copy of the ledger that nothing then read. Without that it takes 15 (2940c6e;
single runs on a busy machine). Applying takes 12 to 16 ms more on each server, and its profile is flat. Large plans still go one at a time, so the last of four
waits for the others: see [the figures](admission.md#large-deploys). The aim of 100 ms is met for the small jobs beside them, and missed for the deploys themselves. Planning them side by side would move the check of every host onto the lane, where small writes would wait for it, and was not built.
