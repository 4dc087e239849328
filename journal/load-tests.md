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

On a machine that was busy with builds, as a check of function only, the new rule's offers held in 6 runs of 6, and were 1.0, 1.0, 0.89, 0.79, 0.75 and 0.44 of the sweep's best. In the
last, one bad moment cut four confirmations short within seconds. A miss is now followed by half a second's rest, and the first is tried again at the same rate.
After that Go was offered 1.0 and Node.js 0.94, and both held. nginx was offered 1.12 and did not, where the run before had given 0.75: its best rate was 31,000 both times, and its
test's highest step 27,000 and 47,000. We could not tell the rule from the machine there. **The new rule has not been run on a quiet machine.**

Beside a service that reserved 0.9 of two cores, a test ended at 0.54 cores, and the neighbour's client saw a p99 of 2 to 10 ms in each second of it, against 2 to 14 before
(one run, on the busy machine).

## Packing

`lab packing --load-test --declare varied` on four CPUs of the same VM, beside the runs above, judged over 15 s. Declarations were 0.25, 4, 0.5, 1 and 2 times the use in turn.

| Request, and rate a second | Programs | Reserved | Admitted | Held | Best packing | Ended by |
|---|---|---|--:|--:|--:|---|
| 0.5 ms, 800 | All different | 0.56-0.57 | 7 | 7 | 7 | The eighth's test, which found no room |
| 2 ms, 220 | All the same | 0.58-0.60 | 6 | 6 | 6 | A refusal, from the first's test |

A declaration of four times the need would be refused while there is still room, so a job with a load test is admitted at up to an eighth of it. The last service's test has
only its own room, and so reaches about nine tenths of its rate; its size is extrapolated from there.

## Wrong guesses

- A step that was cut off for room was followed by one a fifth lower, three times at most. When a newcomer took most of the room in the middle of a test, nothing was proven. The next step now follows the room that there is.
- The sizes of the first short steps are a cold program's. They are thrown away, and the promised rate is measured again at the end.
