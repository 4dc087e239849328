# Planning a write before its turn

## The problem

After [the first round of work](admission-latency.md), the busy p99 at 20,000 hosts was 45 to 74 ms against an aim of 20, and
restarting the largest service held every other write for 0.1 to 0.3 s. We blamed the simulated hosts for the first, without proof.

## Where the slowest 1% spend their time

A trial build (`d0d2079`, read by its `scripts/admission-stages`) marks the moment at which each of the benchmark's jobs reaches
each of 16 stages, in every process. These are means in ms, from single runs of 10 s on one 32-core machine.

| Stage | 4,000 hosts, light: typical | Slowest 1% | 20,000 hosts, busy: typical | Slowest 1% |
|---|---|---|---|---|
| The client, to its server and back | 1.35 | 4.0 | 0.99 | 11.8 |
| Confirming the quorum | 0.53 | 1.4 | 0.92 | 5.0 |
| Forwarding, parsing and answering | 0.45 | 0.5 | 1.05 | 2.2 |
| **Waiting for the lane** | 0.12 | 0.4 | 1.63 | **33.5** |
| **Planning the entry** | 0.41 | 0.5 | 0.96 | **9.4** |
| Raft's messages, and earlier entries being applied | 0.66 | 1.3 | 1.07 | 5.4 |
| Waiting for the disk, and one sync | 0.92 | 1.1 | 1.24 | 1.9 |
| Applying, and waking the lane | 0.22 | 0.4 | 0.55 | 7.1 |
| In all | 4.66 | 9.6 | 8.41 | 76.3 |

Our suspects were locks shared with the feed, and syncs in series. Neither shows. Two other things do.

**The lane was slow to catch up.** It planned, then committed, then planned again, and planning took over a quarter of its time. So it had
little to spare, and any stall left a queue that lasted. Its profile was cache misses in the check of 16 sampled hosts. The machine's own
host also withheld 72 s of CPU in that run, against 1 to 21 s in the others, so it is the worst case and not the usual one.

**The light tail was partly the benchmark's.** With 1,000 clients and 400 requests, most requests were their client's first, which
asks all three servers for their health before it sends anything. With the clients connected beforehand, the way to the server took
0.33 ms in place of 1.06, and 1.1 in place of 3.7 in the tail. That is a change of method and no gain, so the docs give both figures.

## The options

| Design | For | Against |
|---|---|---|
| Plan on the lane, as before | Simple | The above |
| A second lane for large services | Small writes never wait for planning | Two lanes would each spend a host's measured headroom |
| Two entries in flight | Removes the wait for the previous commit, 1.5 ms of a typical 8 | A refusal planned on an entry that then conflicts would be untrue, so the ledger would need premises across entries. Not built |
| **Plan on the request's thread, check on the lane** | Planning runs beside commits, on several cores | A plan may be stale, and is then made twice |

The lane still alone decides the order of grants. It adopts a plan if the job is as it was and each chosen host's committed
tasks are too, and adds the time that has passed to each measurement's age. Two details came from working through the numbers:

- **A large plan always meets changed hosts.** At 500 admissions a second, over a hundred hosts change during 0.1 s of planning, and a
  restart takes new room on 900. So only those hosts are checked again, and the plan stands if they still fit. A small plan is simply
  made again, which keeps the spread over a few hosts as good as before.
- **Large plans go one at a time,** from planning to commit, or two would pick the same emptiest hosts. At first that meant any write
  to a service of over 64 replicas. A review noticed that a tool which applies every job again would queue for one commit each, so it is now real
  changes to services of over 256.

The simulator prepares each write when it arrives and adopts it whenever the lane gets to it. Its plans are all small, so the second
check of large ones has only the planner's tests.

## Both designs, measured

`a62c94f` has both: `TRIAL=inline=1` plans on the lane. Single runs in ms, on a second machine, where every stage was about a third
slower than above. "Apart" keeps the simulated fleet off the servers' 16 CPUs.

| Hosts | Measured | On the lane | Ahead |
|---|---|---|---|
| 4,000 | Busy p50, p99 | 9.4, 23.3 | 8.1, 20.5 |
| 4,000 | During a restart and a rollback: p99, worst | 59, 160 | 28, 63 |
| 4,000 | A batch job's p99, over the whole run | 45 | 16 |
| 4,000 | The restart's own answer | **148** | 200 |
| 20,000, apart | Busy p50, p99 | 8.3, 23.8 | 8.6, 24.4 |
| 20,000, apart | p99 of filling the fleet, eight services at a time | **213** | 381 |

It halves what a deploy costs everyone else, and the deploy itself pays. **We expected a large gain in the busy tail too, and on a quiet
machine there is little or none:** the lane's planning fell from 0.96 to 0.20 ms an entry, but the same 0.6 ms now comes before the queue.

## Threads

The rest of the tail is spread over every stage, which is what waiting for a core looks like. Single runs again, as p99s in ms:

| Build | Change | Hosts | Light | Busy |
|---|---|---|---|---|
| `d0d2079` | None | 20,000, apart | 19.5 | 23.6 |
| | 2 threads for requests and 4 for the feed, in place of 32 each, and the priorities below | | 10.6 | 17.2 |
| | None (the run above) | 20,000 | 14.8 | 60.9 |
| | The priorities alone | | 19.9 | 32.4 |
| | With the fewer threads | | 10.7 | 34.2 |
| | The priorities alone | 4,000 | 7.5 | 13.4 |
| | With 1 thread for requests, 2 for the feed and 2 for Raft | | 9.5 | 15.5 |
| `a62c94f` | Four threads each, then with the priorities | 4,000 | 14.2, then 11.9 | 20.5, then 16.9 |
| | | 20,000, apart | 21.9, then 13.3 | 24.4, then 20.0 |
| | | 20,000 | 15.1, then 13.9 | 29.0, then 23.8 |

"The priorities" are the kernel's shortest slice for the threads that carry a write, and `SCHED_BATCH` for the feed, the readers, the
scout and the batch lane. They change who runs first and not who gets how much. We did not use `nice`, which would starve the feed on a
busy machine and so make every host stale. The same switch freed old ledgers on a thread of their own. That was not kept, and not measured
alone: freeing took about 1.5% of the time of the thread that applies, either way.

Applying one entry of 1,000 batch placements takes about 5 ms, and admissions wait behind it. Short entries at all times had cost a burst a
quarter of its rate, so the dispatcher now uses them only for a second after a new service was admitted (`8fc10bc`). That was not measured alone either.

## Old against new

`0391ac5`, before this work, and `8459452` ran in turn on one machine, under the new benchmark program, so both had connected clients.
The new build also holds every other change of the time. Runs of 10 s, in ms; a range covers three runs, or two for the old build at 20,000 hosts.

| Hosts | Load | Old p50 | New p50 | Old p99 | New p99 |
|---|---|---|---|---|---|
| 4,000 | Light | 4.3-4.5 | 3.9-4.1 | 9.6-10.0 | 7.6-9.0 |
| 4,000 | Unconnected | 4.3-5.4 | 4.5-4.6 | 7.9-9.8 | 6.9-12.2 |
| 4,000 | Busy | 5.7-8.1 | 5.1-5.4 | 12.4-23.8 | 9.6-10.2 |
| 4,000 | During a restart and a rollback (one run) | 6.4 | 5.4 | 48, worst 168 | 21, worst 65 |
| 20,000 | Light | 6.0-6.4 | 4.3-4.6 | 18.8-19.9 | 9.8-13.9 |
| 20,000 | Busy | 11.4-13.0 | 6.8-6.9 | 63-95 | 18.0-21.9 |

The old build's 23.8 and 95 come from a pair of runs in which the machine's host withheld 143 s of CPU, against 18 s or less in the
others. Its 63 agrees with the 45 to 74 measured before. Unconnected clients gained nothing that we can tell from noise.

**One thing got worse:** the rollback of the largest service took 17 s to finish, against 10 s. That is one run each, `a62c94f` took
11 s, and we did not find the cause.

## The worst route

The slowest routes return megabytes. The worst for the size of their answers were `why` and a job's last events, which inflated all
500,000 kept events to find a few. Each block of events now has the fingerprints of its jobs, hosts and kinds, in memory only (`be41ba6`).
At 20,000 hosts `why` went from 121 to 21 ms, and a job's last events from 69 to 2.4. The `why` command gained less, from 126 to 89, and we did not look into that.

## What remains

- A large deploy still has to be applied, in 40 to 55 ms on the slower machine, and every write waits for that.
- If the job changes while its plan is made, as when a task ends in the middle of a rollout, the lane plans it again and others wait as before.
  An automatic rollback is also planned on the lane.
- At light load the stages of a typical write add up to nearly 4 ms, and none is over 0.9. A p99 of 5 would need fewer stages, which means a lease.
