# A burst pays for each host that it touches

## The problem

A burst of 200,000 tasks on 4,000 simulated hosts was placed [38% slower than by 0.1.0](measurements-after-0.1.0.md), and had not been profiled.
On one 8-core virtual machine, in turn, a6806c9 placed 35,900 and 30,900 a second, and 95d0519 placed 17,800 and 17,300.

## Where the time went

`perf` over one burst of 95d0519, on a busy 32-core machine. The figures are CPU time over the 200,000 tasks.

| Thread | Work | µs a task |
|---|---|--:|
| The batch lane | In all | 27 |
| | Measuring the room and exposure of sampled hosts | About 14 |
| | Copying and freeing each changed host's table of tasks | About 5 |
| The leader's feed | Building each changed host's whole assignment, and its diff | About 14 |
| | Signing it | About 8 |
| A host | Checking that signature | About 25 |

Placement by profile and signatures were two of the four suspects. Job records and the history did not show: no job of a burst ends.
But no row is large enough to be the cause alone, and **every row is paid for each host in an entry, not for each task**. The dispatcher
gave the 1,000 tasks of an entry to about 1,000 hosts. So each host, which was going to get 50 tasks, was measured, copied, signed for and heard from 50 times.

**The limit.** The batch lane plans an entry, waits for its commit, and plans the next. An entry holds 500 changes of reports, and a report of one
start counts as two. At about 10 ms an entry that is 25,000 starts a second, and half of that when tasks also end. If each host confirmed all of its tasks
in one report, it would be twice that, and the entries would be cheaper too. With no cost for hosts at all, what is left is the 8 cores' other work: the fleet's digests and sketches take half of them.

## Options

| Option | Verdict |
|---|---|
| One signature for a tree of messages | Saves the leader's 8 µs, and the hosts nothing. Not built |
| A key for each host in place of signatures | Saves 33 µs, but [a new leader would have no keys](keeping-others-out.md). Not built |
| Remember each host's exposure | Saves up to 9 µs here. At 20,000 hosts a host is seldom sampled twice between digests. Not built |
| Longer entries | Admissions [wait behind them](planning-ahead.md#threads) |
| **Hosts take turns, and get several tasks at a time** | Divides every row. Chosen |

A call that follows a full one searches a window of the open hosts first, and the window moves on with each call. Each host in it should get as many tasks as
are queued for each open host, up to 16. It still takes only what fits its idle room, and a job that the window does not suit searches the rest. The price is less choice among hosts,
so it never applies to 128 hosts or fewer, nor while the dispatcher keeps up.

| Build | Most tasks for a host | Tasks placed a second, on that 8-core machine |
|---|--:|---|
| 95d0519 | 1 | 17,800; 17,300 |
| A trial of a4bd69e | 4 | 41,300 |
| | 8 | 40,700; 44,900 |
| | 16 | 55,000 |
| a4bd69e's rule, at 600e2ac | 16 | 52,900 |

At 20,000 hosts, on a quiet 32-core machine and in turn, a6806c9 placed 20,500, 21,800 and 21,600 a second, and 739cfdd placed 33,700, 37,200 and 33,200.

## A steady 10,000 a second

That did little for a steady load. In three soaks of a minute at 20,000 hosts and 10,000 tasks a second, 739cfdd kept up twice, and once ended with 21,600 tasks queued.
The log was full of reports, but the rule needs two queued tasks for each host, which is 40,000. So hosts now get four at a time whenever reports wait (3dac063). An array's
tasks also end together, and then share a report again.

This was measured by overloading an 8-core machine: 8,000 hosts, 30,000 service tasks and 14,000 batch tasks a second, for 45 s, in turn.

| Tasks queued at the end | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Before | 123,700 | 87,900 | **22,900** |
| After | **33,300** | **43,500** | 28,600 |

[The measured build](measured-at-scale.md) has the final figures.

## With teams and routers

Release builds ran `tailbound-lab lab scale burst` on a quiet 32-core AMD EPYC virtual machine. The first four rows took turns, and the last ran afterwards. No run found a wrong count.

| Build | Flags | Tasks placed a second | Median |
|---|---|---|--:|
| 273a428 | | 61,600; 57,800; 66,400 | 61,600 |
| 243ed8c3 | `--calls 0` | 66,700; 51,900; 57,900 | 57,900 |
| | `--calls 0 --teams 1` | 57,600; 63,900; 62,100 | 62,100 |
| | `--calls 0 --teams 1000` | 49,100; 52,800; 53,200 | 52,800 |
| | None, so each host calls 20 services | 66,500; 61,800; 62,600 | 62,600 |

On the same load the new median is 6% lower, just inside the old build's range. A burst lasts 3 to 4 s, and three runs cannot show so small a change.

1,000 teams were slower than one in every round, by 15, 17 and 14%. The aim was under 10%. Against the default team's noisier row, the median is 9% lower.

## The teams' cost again

We profiled the same burst on the planner and the ledger alone, in one thread of a debug build on a busy machine. The counts are exact, and the times are of one run.

| Teams | Hosts touched, summed over entries | Pairs of a job and a host | Dispatches | CPU ms to submit, plan, apply and report |
|--:|--:|--:|--:|---|
| 1 | 15,564 | 25,900 | 5,276 | 85, 287, 277, 313 |
| 1,000 | 16,400 | 35,075 | 6,116 | 120, 428, 369, 360 |

No function stood out. Finding the changed teams is 1% of the samples, and looking teams up by name about 3%. Fair shares make turns shorter, so each host gets tasks of more jobs,
and only other decisions could save that. **The scheduler was left as it was.**

The benchmark had a flaw, though. It made the teams between the services' start and the burst, so with 1,000 teams the burst began seconds later in the services' life. It now makes them first.
A release build of a6225ef4, with a switch for the old order, ran these in turn on a quiet 32-core AMD EPYC virtual machine. No run found a wrong count.

| Teams | Thousands of tasks placed a second | Median | Mean | The busiest server's CPU seconds, mean |
|---|---|--:|--:|--:|
| 1 | 78.2, 74.9, 83.2, 89.9, 89.1, 88.4, 90.2, 89.1 | 88.7 | 85.4 | 7.1 |
| 1,000 | 81.8, 74.5, 78.6, 97.0, 88.5, 99.5, 85.3, 79.6 | 83.6 | 85.6 | 7.5 |
| 1,000, in the old order | 86.3, 89.6, 98.9, 112.3, 115.7, 104.6, 104.3, 88.2 | 101.6 | 100.0 | 5.9 |

So the teams cost 6% at the median, nothing at the mean, and 6% of the leader's CPU. A burst's end is polled every 0.2 s, which is 8% of one run.

We expected the old order to be the slow one. It was the fastest in every round. So the order moves the result by more than the teams do,
but it does not explain the earlier 15%, which came from another build on another machine and did not repeat.

## Wrong guesses

- Reading the code, we took signatures for the whole cause, since one task signs for each relay. That task was never busy all the time, and neither was the batch lane.
- One of three machines placed 4,700 a second with 0.1.0, with its CPUs mostly idle. We gave it up, and did not find out why.
