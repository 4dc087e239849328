# Scaling with traffic, and whose tail bars whom

## The problem

A model tester doubled the traffic of ten one-worker replicas. The first new replica came after 23 s and the sixth after 124 s, and 43,680 of 51,435 requests were late or failed (STR-4).
Two overloaded neighbours got no replica at all, since each one's tail barred the other from every host (STR-2). Replicas that a slow dependency had added stayed for good (PUB-10).

## Growth

The old rule waited for 16 windows of breach, because it could never take a replica back. Once removal exists, a wrong step costs only batch work, so two bad windows are enough.

| Option | Result |
|---|---|
| Grow whenever traffic passes the model's safe rate, late or not | Not built. The safe rate is often the proven one, so no service would ever show that it can serve more |
| Size by the model's high end | Not built. It was 444,793 requests a second for a service that serves 250 |
| Size by the proven rate, with a host lost | Chosen. One step to 25 replicas at 3.5 s; 1,037 requests late or failed. About 15 would have done |

The count comes from all replicas' traffic together, and not from the late ones'. So clients that keep their old connections cause one step, and not a step every few seconds.

Quick growth has a cost: the breach is over before the model has recorded the program's limit, which takes five windows. `capacity` then still says that the limit is not known.
Recording a limit at every step would let a two-second stall during record traffic refuse promises for a day.

## Removal

A service shrinks to the most that it needed in a calm minute. The spell's start is in the ledger, so a new leader carries on.

- **Wrong at first:** the spell began in the first second in which fewer replicas would do, while the measured rate was still falling. All 24 simulated seeds kept nearly every added replica (12 became 11).
  The planner's tests had missed it, since they waited for two spells. A spell now counts from when the rates have settled.
- **Wrong at first:** growth within ten spells of a removal made the next spell four times as long. Ten is more than four, so each backoff made the next more likely. It is now three.
- A limit that was recorded during a breach is dropped when replicas that were added during that breach are as late, at a rate that has held. Old replicas cannot show that, since they may have a backlog.

The simulator also found an older bug, in one seed of 60. A replica that used 0.01 cores came to reserve 2.9. A measurement that is dearer than expected rescales the higher rates of the profile.
The expectation was interpolated from a lower rate that the measurement never changed, so the same surprise came every 5 s. It is now compared with the point that it updates.

## Whose tail bars whom

Relaxing the planner alone would not have been enough: the agent also declines a start beside a breach. So a grant names the breaches that the planner has weighed.

The simplest rule was that a service which waits, rather than computes, bars nobody. But one replica's spike may be its host's, such as a stalled disk or link, and that looks the same.
So for a new promise the spike must also have shown on other hosts, or have spared a neighbour. For an accepted promise, waiting is enough.
