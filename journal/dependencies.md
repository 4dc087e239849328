# Protecting what a promise waits for

## The problem

With `dd` on the host of a reserved PostgreSQL, a front end on another host broke its promise. Its own host froze two harmless
jobs and then said that best-effort work was not the cause, while `dd` ran free.

## Options

| Question | Chosen | Not built, and why |
|---|---|---|
| Who judges the dependency? | Its own host, from its ports, against a derived target | An order from the servers when the dependent suffers. It is exact about harm, but takes seconds for each step of a search that needs tenths, and stops with the servers |
| How are dependencies found? | Open connections, and later client spans too (e4db21a), which catch the brief ones | Resolving a span's name on the host, which would have the agent send queries that a task chose. A name is matched against the job's and its host's instead |
| Where are they kept? | In the ledger, renewed every 10 minutes | In the leader's memory. A new leader would take protection away for 10 s |
| Does the floor apply? | No | The floor is owed for a promise. A derived target can be wrong for good, as with a database that turns slower by itself, and would then cost half of all batch work there |

## The target

It is the calm p99 plus a share of the dependent's target. A fixed share alone fails a database whose queries take longer than
that. A calm tail that follows the measurements would adopt lasting harm as the norm, so stretches beside batch work are kept
apart, and are believed only up to half of the dependent's target.

Express with PostgreSQL and Redis, two hosts of three cores, p99 under 25 ms. `gcc` and `xz` run beside the front end. These
are single runs of unoptimized builds, on reserved cores of a shared machine with a shared disk, so only large differences
count. "Disk" is 25 s of 300 updates a second, with `dd` and `fsync` beside the database. "Queries" is 30 s of 150 sums a
second, with three `psql` jobs that run scans there. Work is in units finished.

| | Disk: late | Bad seconds | `dd` | `gcc`, `xz` | Queries: late | Bad seconds | Scans | `gcc`, `xz` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, with the earlier controller | 13.6% | 25 | 221 | 0, 2 | 0.31% | 4 | 174 | 23, 22 |
| A third, every request judged, the earlier controller | 0.04% | 0 | 1 | 18, 17 | 0.60% | 3 | 18 | 19, 18 |
| A third, pools only (chosen) | 0.00% | 0 | 0 | 19, 18 | 0.13% | 2 | 33 | 23, 25 |
| A half, pools only | 0.15% | 2 | 0 | 16, 16 | 0.33% | 3 | 109 | 24, 23 |

`dd` was named in an event 1 to 3 s after its submission in those runs. In the chosen row the scans were first frozen within
about 2 s, but were named only after 9 s: a query that is running goes on when its client is frozen, so the first freeze seemed
not to help. With a half they were never named. Twice the patience for that freeze did not help: 9 s again.

In a later run `dd` finished nothing and was never named. Its 128 MB had been counted as it wrote them to the page cache, and it
then sat in `fsync` behind its cap with no visible use, so it passed for free. The controller now counts the bytes that a cap
has yet to let through (`controller/src/job.rs`). In one run after that, `dd` showed as throttled throughout, was named after
3 s and was found harmful after 8.

**A wrong guess:** that a dependency's tail is its callers' tail. In the second row the database stood at 3,433% of its
target, from the scans' own duration. So where most requests come on connections that have had many quick answers, only those
are judged (`requests/src/join/regulars.rs`). Telling callers apart by address would not work on one machine or behind a pooler.

**A third or a half:** a half kept three times the scans, and did about as well for the front end as no protection. A third
was kept, since a front end that needs over half of its target for itself has no other defence. It is dear where the front end
has slack: it stood at a third of its target while `dd` got almost nothing. Passing the dependent's measured slack in place of a
fixed share is the next thing to try.

## Heavy queries

The scans were slow to be named because the search could not see them. `psql` uses a few hundredths of a core, and the work is done by the database, at full priority.

| Option | Outcome |
|---|---|
| More patience for the freeze | No help, as above |
| Lower the priority of the backend that serves the job | Not built. It is a committed task's process, and may hold locks that the service needs |
| Find a connection's job by its inode | Not built. Each new connection would mean reading every batch process's descriptors, and these last under a second |
| **Share the task's CPU and disk among the connections that wait for it at each tick, and find the job by the socket's user** | Chosen (e4db21a). It is one look-up in the kernel for each, and the search needs no rule of its own |

Its use then goes on after a freeze for as long as the harm does, and the pacer holds it to a cap that no kernel knob could. The same stack on an 8-core virtual machine, with release builds
and the estimator of that time, in two runs each:

| | Each scan first had an event after | The evidence | `gcc`, `xz` | Late |
|---|---|---|---|---|
| Before | 4.7, 4.7, 9.5 s; 5.0, 5.0, 5.1 s | 10 to 48% likely, mostly "at about 0.01 cores". One run later said that batch work was not the cause | 18, 17; 20, 19 | 0.49; 0.04% |
| After | 3.6, 3.6, 7.0 s; 2.9, 2.9, 2.9 s | Found harmful in 3 to 15 s | 21, 21; 21, 21 | 0.15; 0.22% |

Those runs blamed the disk, which the scans' temporary files made the database seem to wait for. So what is charged to a job now leaves the task's own use.

## With each search

Four runs of each on two 8-core virtual machines, in turn, each on a new cluster. The estimator's candidate was a little older than the one that landed.

| | The last scan named after | Bad seconds of 30 | `gcc` and `xz` | `dd` named after | Bad seconds of 20 |
|---|---|---|---|---|---|
| The estimator | 2.4, 7.1, 1.7, 2.3 s | 6, 12, 4, 4 | 24, 17, 22, 38 | 1.1 to 2.9 s | 3, 5, 3, 2 |
| [Paired trials](paired-trials.md), just before 76f4252 | 7.1, 7.1, 3.9, 12.5 s | 0, 5, 2, 2 | 38, 31, 40, 43 | 2.6 to 3.4 s | 4, 4, 4, 3 |

Paired trials protected the front end better and never suspected its harmless neighbours of the scans' harm. They lost on other cases.

[The table below](#how-well-it-works) has nine runs of f18a4a8, in which the scans were always named in time and the rest was worse. Five were on a slow machine, where the front end's median was 10.6 ms with no batch work, against 7.
So the other four took turns with the estimator as it was ten minutes before. That had 7, 17, 3 and 12 bad seconds beside the scans, against 23, 19, 13 and 5, and named `dd` in time in four runs against three.
That is too few to blame the last changes, or to clear them. In the run that never named it, `dd` finished 171 units, and the database's host wrote no event. We did not trace that.

**What is missing** is on the caller's host, which takes a dependency's delay for its own and experiments on its own jobs. The time inside a request's client spans could tell it apart, and was not built: a
starved event loop lengthens those spans too.

## Brief connections

A proxy or a PHP worker connects for each request. Its socket was gone between the reading of the task's descriptors and the listing, so without spans it was never found. Any connection of the
task's user now counts, if no other job on the host has that user (8e0530f).

## How well it works

Tailbound usually identifies the harmful batch job within 5 s, but that is not enough to keep a promise that has little slack. **Keep heavy queries off a database that a tight promise waits for.**

In this measurement an Express service, with a promise of p99 under 25 ms, calls a reserved PostgreSQL on another host. Each host has three cores, and harmless `gcc` and `xz` jobs run beside Express.
The table gives the median and range of nine runs of [the second release](../docs/performance.md#the-measured-build), on three 8-core virtual machines. On two of those machines, Express was near its target with no batch work at all.

| Harmful jobs beside the database | Runs in which an event named every harmful job within 5 s | Seconds in which the client saw the target missed | Work done by the harmless jobs, relative to the first row |
|---|--:|--:|--:|
| None | | 1 (0-3) of 20 | |
| `dd` with `fsync` | **6 of 9**, in about 1 s. Two runs took 7 s, and one had no event in 20 s | 5 (3-15) of 20 | 0.8 (0.5-0.95) |
| Three `psql` jobs that run scans | 9 of 9, in 1.7 to 4.6 s | **19** (5-26) of 30 | About **0.4** (0-0.8) |
