# Pipelining the batch lane

## The problem

One entry was in flight at a time, with at most 500 reported changes, which the leader applied twice. At 50,000 simulated hosts the publisher stopped first, at 3,000 starts a second,
since it rebuilt a host's whole assignment, in about 100 µs, for each change. And ten minutes at 20,000 a second leave 12 million finished tasks.

**The limit.** A task is one placement, two changes and up to two reports. So 20,000 a second fill 160 entries of 500 each second, which one at a time allows only with commits of under 6 ms.

## Options

| Option | Verdict |
|---|---|
| Plan the next entry on the last draft | Not built. It would miss admissions, or apply each entry a third time |
| **Commit reports that find the lane busy in entries of their own** | They rest on no plan, so they are not tried first. A quiet cell still commits an end and the next start together |
| **Amend the published assignment, if only batch tasks changed** | The ledger notes the last index at which anything else did |
| Keep finished tasks outside the ledger | Not built. A server that starts from a snapshot would lack them, so they would need a replication of their own |
| Deflate them, as events are | Not built. A page of one job's tasks would inflate hundreds of blocks |
| **Pack them by columns, in blocks of 1,024** | Under 12 bytes each, where a value takes 40. A snapshot copies the blocks as they are |

## What was measured

The steps were not timed apart. Together, at 50,000 simulated hosts with servers of 8 cores and commits of 14 ms, they gave 11,000 starts a second beside 20 admissions a second,
5,000 beside 500, and 25,000 to 30,000 with no admissions. **The aim of 20,000 beside 500 was missed.**

The first figure fits the bound of 200 placements for each entry among admissions. That bound is now a rate, and twelve entries of reports may be in flight in place of three. The gain of that has not been measured here.

In that run no task ended for 15 s after a failover. That was not traced. A new leader builds every host's whole assignment, which may be part of it.

## Many teams

A debug build placed a burst of 100,000 tasks on 1,500 simulated hosts at 39,500 a second for one team and 22,100 for 1,000. Every thread's work had about doubled, which points to more and smaller
entries, and not to the teams' bookkeeping that we had suspected. So while hosts take turns, a job's turn is now as long as a host's.

One pair then gave 34,200 and 34,600. But four later pairs on a busy machine gave 44,700 to 54,900 for one team, and 31,800 to 54,500 for 1,000: 19% less at the median. The aim of under 10% is not shown.
