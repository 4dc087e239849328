# Load tests

## The problem

With no traffic, [nothing tells two services apart](too-many-admitted.md), so 14 were admitted to a host that holds 8. And light traffic gives [a range](capacity-model.md)
whose ends are a factor of two to ten apart. Only requests can close it, and only the owner can say which request is safe to repeat.

## Who holds a replica back

| Design | Verdict |
|---|---|
| The host reports the first replica as not ready until its test ends | The other replicas would take traffic, and a replacement after a lost host would be tested again when it is most needed |
| **The ledger withholds every replica of an untested version, and the planner picks one to drive** | It survives a lost host or leader, and scaling and rollbacks skip it |

The sender is a thread of the agent around `poll`. An async timer has a millisecond's grain, which would be half of some targets. It shares no code with the lab's client, which judges it.

## Never at a neighbour's cost

A step is planned to use nine tenths of the CPU that others have not reserved, and is cut off when it uses it all. The sender's own CPU counts. Beyond its reservation
the replica's weight falls like any task's. A neighbour whose tail passes 80% of its target stops the step, which covers disks and links, a window late.

We considered idle priority for the whole test. On a busy host the replica would then miss at any rate, and a good deploy would be rolled back. For the same reason a miss
with over 70% of the room in use is put down to the room, and rules nothing out.

## What to offer

The first design offered nine tenths of the highest step that held, after one more step at that rate (2940c6e). Six programs at once on an otherwise idle 32-core VM, twice,
each on two CPUs. The client then sent the offered rate for 12 s, and swept from there in steps of 6%.

| Program, p99 target | Offered over the sweep's best | The client's p99 at the offer, ms | The sweep's best over the highest step |
|---|---|---|---|
| gunicorn that computes, 50 ms | 1.00, 0.94 | 40, **97** | 0.90, 0.95 |
| gunicorn that waits, 50 ms | 0.94, 0.94 | 34, 36 | 0.95, 0.95 |
| Node.js, 25 ms | 1.00, 1.00 | 22, 16 | 0.90, 0.90 |
| A JVM, 25 ms | refused at 400, 1.00 | 23 | |
| Go, 25 ms | 1.19, 1.06 | **27, 51** | 0.76, 0.85 |
| nginx, 10 ms | 1.12, 1.06 | **11, 59** | 0.80, 0.85 |

**Five of eleven offers did not hold.** The highest of many short steps is a lucky one, and most so where the tail creeps up to the target, as Go's did. And
nginx was tested without its port being timed, which real requests pay for. No one share of the highest step is both safe for Go and 80% of gunicorn's best, so:

- 85% of it is tried for 7 s, and offered only if the tail stays within 80% of the target. Otherwise the rate falls by 7% and is tried again. After two retreats any step that holds will do, since
  some programs' tails are long at any rate.
- A replica that is alone on its host has its port timed during the test. Beside others it has not, since its packets could overflow the ring that they share.

On an otherwise idle 32-core VM that rule (`crates/core/lifecycle/src/load_search.rs` in 95d0519) then missed in 3 of 18 trials, and was under 80% of the best in 2 more.

### Where the failures come from

Each program ran bare on two CPUs of an 8-core VM for 7 minutes, at random rates in steps of 5 s, and we noted the CPU time of its requests in each step.

| Suspect | Found |
|---|---|
| **The machine's drift** | At one rate, a request's CPU time had a standard deviation of 9% for gunicorn and the JVM, 6% for Node.js and 2 to 4% for Go and nginx. gunicorn's ranged from 0.67 to 1.16 of its median. It held at 417 a second in two steps, and had seven times its target at 328 in another. We take it for other guests on sibling threads |
| **One lucky or unlucky step** | The rule rested on two: the highest that held, and its confirmation. A Node.js test ended at two misses at 390 a second, and the sweep then held 443 |
| **The judge** | It goes on until two misses in a row, so its best is a lucky step too. In 34 trials it lay between 0.75 and 1.17 of the limit that the test had found a minute earlier. The must allows a span of 1.25, so no rule can pass them all |
| **The trial next door** | With two trials on a VM, 5 of 18 offers missed (0de4636). With one, and offers about 2% lower, none of 18 did. The rules differed a little too |
| Too few requests in the tail | A step of gunicorn has about seven beyond its p99. Longer and fewer steps scored worse in the model below, and shorter ones about the same |
| Cold against warm | Only the first steps. The search starts again if a step holds well above the rate that ended the doubling |
| The sender, and port timing | No bias in cost: a request took 1,094 µs in Go's test and 972 to 1,084 for the client, and 26 to 29 against 25 to 30 in nginx's. One nginx test ended early on a busy sender, which now has more threads |
| A tail that is near its target at any rate | The JVM has pauses of about 18 ms against a target of 25 in a task's default memory, and a fifth of the limit that it has bare. The judge then tosses a coin at every rate |

### One estimate from all the steps

The test now spends most of a minute about the limit, rising after a step that holds and falling after a miss. Each step estimates the limit, as its rate over the fourth root of its tail's share of the target.
The offer lies 1.8 standard deviations under their mean, within 78 and 85% of it. There is no confirmation and no retreat.

`crates/core/lifecycle/tests/offers.rs` has six modelled programs on a machine that drifts, under the same judge. With a drift of a tenth the old rule fails there about as often as it did on real programs.
Cells are the percentages of offers that missed, and that held but were under 80% of the best, from 120 to 200 seeds for each program (60 in the last row). The rivals were settings of a trial build, and were not committed.

| Rule | Drift of 2% | 5% | 10% |
|---|---|---|---|
| The highest step, confirmed, with retreats | 1.8, 3.8 | 3.9, 5.8 | 12.7, 12.1 |
| Steps in proportion to the tail, and a fixed 83% of a fitted line's crossing | 0.6, 1.1 | 1.9, 3.7 | 11.7, 9.9 |
| The same at 77% | 0, 34.3 | 0.6, 31.9 | 4.6, 30.4 |
| Steps up and down, a line with a fitted slope, and a bound from its residuals | 0.3, 1.7 | 1.4, 5.6 | 8.5, 16.1 |
| **Steps up and down, a fixed slope, and a bound** | 0.3, 0.3 | 3.9, 3.6 | 5.6, 18.1 |

Steps in proportion never climb a flat tail. A fitted slope gained nothing: the rate follows the drift, which flattens it. Where the drift leaves no rate that meets both halves of the must, the bound
gives up the 80% and keeps the offer true. It costs time: a test takes about 70 s, where it took 40. And for a program whose tail is always long it is under 80% in half of the modelled trials, against a third before.

With the final constants, before the freeze, 1 of 10 real offers missed (the JVM's, at 26 ms) and 3 were under 80%. On f18a4a8 none of 17 missed, four were under 80%, and one JVM was refused:
[the figures](capacity-measured.md#offered-rates). **The must is still missed, now on its harmless side.** In the 34 trials above, a rate 6% over the offer missed in 7.

Beside a service that reserved 0.9 of two cores, a test ended at 0.54 cores, and the neighbour's client saw a p99 of 2 to 10 ms in each second of it, against 2 to 14 before
(one run, on the busy machine).

## Packing

`lab packing --load-test --declare varied` on four CPUs of the same VM, beside the runs above, judged over 15 s. Declarations were 0.25, 4, 0.5, 1 and 2 times the use in turn.

| Request, and rate a second | Programs | Reserved | Admitted | Held | Best packing | Ended by |
|---|---|---|--:|--:|--:|---|
| 0.5 ms, 800 | All different | 0.56-0.57 | 7 | 7 | 7 | The eighth's test, which found no room |
| 2 ms, 220 | All the same | 0.58-0.60 | 6 | 6 | 6 | A refusal, from the first's test |

Those were lucky. On f18a4a8 [three of seven runs broke](capacity-measured.md#packing), one with p99s of 60 to 780 ms, though as many plain processes held minutes later. By their tests the services used 86% of the host.
A test measures for 5 s beside idle CPUs, and we take it that requests cost more on a full host, or in a slow spell; we did not measure which. Services with a load test now keep 16% of their use idle, where others keep 8% (e4534c5).
Five runs then all held, with 78 to 100% of the best packing. For every measured service the same change failed three older tests of the planner, and was not kept.

A declaration of four times the need would be refused while there is still room, so a job with a load test is admitted at up to an eighth of it. The last service's test has
only its own room, and so reaches about nine tenths of its rate; its size is extrapolated from there.

## Wrong guesses

- A step that was cut off for room was followed by one a fifth lower, three times at most. When a newcomer took most of the room in the middle of a test, nothing was proven. The next step now follows the room that there is.
- Four steps in a row that held were taken to show a program that had warmed, and began the search again. On real machines that was drift, and threw the steps away in 6 of 12 tests.
- A version was failed only if its test had found a miss. Beside the old version, a Node.js test ran out of room first, and a promise of six times its limit replaced the good one. Its workers' ceiling now counts too.
- The sizes of the first short steps are a cold program's. They are thrown away, and the promised rate is measured again at the end.
