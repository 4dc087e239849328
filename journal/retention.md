# Keeping a server's memory and disk flat

## The problem

In an hour's soak of 4,000 hosts, a server grew from 652 to 771 MiB of memory and from 87 to 131 MiB of disk between
minutes 15 and 60. Everything had a limit, but three of them took hours to reach, so to an operator it looked like a leak.
The soak did not notice: it printed the figures and judged only the answers.

## What grew

A backup taken at minute 15 of a soak was decoded under a counting allocator, and its events and keys were rebuilt in the
old form beside the new.

| Part | Items | Old memory / disk, MB | New memory / disk, MB | Stops growing at |
|---|--:|--:|--:|---|
| Events | 219,710 | 39.3 / 13.7 | 1.8 / 1.7 | 500,000 |
| Idempotency keys | 36,708 | 10.0 / 3.8 | 3.3 / 3.1 | 500,000, in about 3.5 hours |
| Finished tasks | 10 minutes' | | 52.1 / 16.2 | 10 minutes |
| Jobs | 24,021 | | 44.5 / 3.7 | 10 minutes |

The third was the one-minute latency windows, 900 more each minute for five hours. Growth in the snapshot counts twice on
disk, since the log may grow as large as the snapshot before the next one is due. A fourth cause, the allocator, only
showed once these were gone.

## Options

| Option | Verdict |
|---|---|
| Keep keys and events for ten minutes | Flat at once, but a client that repeats a write after a long outage would apply it twice, and a day was promised |
| Allocate the limits at the start | Flat only on the graph. A three-host cluster would pay for 20,000 |
| Move them to a table on disk | Every cheap clone of the ledger would need a transaction beside it, and the disk would still grow |
| **Events in deflated blocks of 512** | 179 bytes became 8. The price is a slower search: 38 ms against 7 ms through 220,000 |
| **Keys encoded end to end, in 4,096 shards** | 271 bytes became 90, of which half is the replicas listed in services' answers. The hashes do not compress |
| A coarser third tier of latency windows | Lowers the slope, and never ends it |
| **One byte budget for seconds and minutes** | The oldest seconds make way as minutes accumulate, so the sum is constant and all of it is in use |

Only the chosen ones were built. A filter of job names for each block would make the search fast again. It was left out,
since `why` also needs the events that name no job, which a busy fleet has in every block.

Keys still grow, by design: a day's promise cannot be kept in a quarter of an hour's space.

## The allocator

With the data flat (51991b3), memory still rose in steps: a follower went from 749 to 768 MiB across a failover and from
781 to 790 across a paused relay, and came down neither time. mimalloc asks for huge pages and then returns memory only
in whole 2 MiB, so the resident size is close to the highest that each thread has ever needed.

Two soaks ran side by side on one busy 32-core machine, the second (01cfaf7) with `MIMALLOC_ALLOW_THP=0`. The timings are
from an otherwise idle one, at 951a26d, with the setting applied to the hollow hosts too.

| | Huge pages | Small pages |
|---|---|---|
| A relay with 1,000 hosts, minutes 15 to 25, MiB | 199-229 | 93-115 |
| A top relay across the failover, MiB | 108, then 168-212 | 41, then 44-53 |
| Cores of four relays; of three servers | 1.17; 1.57 | 1.30; 1.71 |
| Admission p99 at 500 a second, ms | 12.7, 12.7, 16.9 | 11.4, 15.8 |
| A burst on 20,000 hosts, tasks a second | 23,700, 29,600, 32,500 | 24,000, 24,700 |

A third run with small pages failed: its processors waited 715 s for the machine beneath them, against 5 to 34 s in the
others, and 220 admissions failed.

Servers and relays now use small pages (a3d2c0d), and pay about a tenth more CPU for it. The allocator's own build option
would have been simpler, but it sets a flag that children inherit, and would have taken huge pages from every task.

## Judging it

The soak compares five-minute medians, since rollups and snapshots make single readings jump. It judges each process
in each role apart: a restart would hide a leak, and a leader needs more than a follower. The bound of 5% or 10 MiB was set
before the first run of the new code, and has not changed. At first it also judged the process that simulates the hosts;
that is the load, and is now left out.

A 39-minute soak with huge pages (01cfaf7, 8 idle cores) failed it: a follower went from 724 to 772 MiB, three relays
gained 14 to 29 MiB, and a restarted server's disk went from 73 to 87 MiB. The leader held, at 774 to 780 MiB.

The hour's soak with small pages (0d9edb4) came close and still failed; [Performance](../docs/performance.md#memory-and-disk)
has its figures. The follower gained 28 MiB of memory and 9 of disk, where it had gained 119 and 44, and the relays were
level. The leader gained 7% in 25 minutes, about twice what a follower did. What only a leader holds has not been
weighed, and that is the next thing to do. The followers' rise is also more than the keys and events account for.

## Large reads

- **A page of a job's tasks** walked all its finished tasks. An ordered map in each job would have cost a tree node for
  every single-task job. Instead a job has one chain for each 4,096 ids, and a page reads the one or two that it needs.
  A page of a job with 500,000 finished tasks fell from 24-31 ms to 2.3 ms.
- **`fleet` and `/metrics`** missed the cache on nearly every task, so replicas are now gathered host by host. That alone
  (d0bb326) cut the CPU of a call at 4,000 hosts from 220 to 148 ms, and its 70 ms of waiting not at all. The readers were
  queueing on the latency history's lock, and walking every task once more to explain a shortage that was not there.
  Without those (01cfaf7), a call took 74 ms of CPU and 23 ms, on the same busy machine.
- **Backups** spend their time encoding tasks, and Prometheus's discovery answer is 47 MB at 20,000 hosts. Both were left.

## Wrong guesses

- The history budget was first 320 MiB, from an estimate of 540 bytes a window. They measured 400 to 460, and it was still
  filling at minute 15. It is now 288 MiB.
- Minutes first had half of that budget, on a guess of 480 bytes each. They measured 590, which is 57 minutes of 4,500
  services and short of the hour that rollups must cover. They now have three fifths. No run was long enough to reach either share.
- The first two soaks, and one of 20,000 hosts, collapsed when builds took the shared machine to a load of 200: hosts'
  resends swamped the relays, data was 44 s old, and two windows held more requests than the untouched service had sent,
  as they would if silent hosts' tasks had been replaced. Only their earlier minutes are used above.
