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

Only the chosen ones were built. Each block has since gained a filter of the names in it, so that a search opens few.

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

The hour's soak with small pages (0d9edb4) came close and still failed. A follower went from 612 to 640 MiB of memory and
from 78 to 87 of disk. The leader went from 674 to 723 MiB in 25 minutes.

## Why the leader still grew

Reading found no table of the leader's that lacks a bound. So the allocator was wrapped to count live bytes, to set beside the
resident size, and mimalloc's own profiler named the owners. These are five-minute medians from a soak at fe07336, on 6 cores:

| Minutes | Leader: live / resident heap, MiB | A follower |
|---|---|---|
| 0 to 5 | 112 / 243 | 101 / 192 |
| 5 to 10 | 211 / 359 | 200 / 308 |
| 10 to 15 | 288 / 460 | 275 / 399 |

A leader holds only 13 MiB more than a follower. Its other 48 are gaps in the allocator's pages. It allocates twice as many bytes, on
more threads, and each thread keeps partly used pages of every size that it has asked for. The old program was not counted this way,
so its 49 MiB were never split among the causes below; they were all removed together.

| Found | Done |
|---|---|
| Two threads for each core, each with its own pages | Four for requests, four for the feed and four in a relay (a15f3a7, 1d162b2) |
| The log's cache rose to 32 MiB and fell at each snapshot. On a leader each entry also kept its encoder's spare capacity, uncounted | Exact copies, in 8 MiB that are always full; redb's cache is 4 MiB, not 16 (7ee2b48) |
| An ended job kept the root nodes of two emptied maps | They are freed: 2,769 bytes a job became 1,553 (404da02) |
| 650,000 latency windows were over a million small allocations | They are encoded in pages, below |
| Once the snapshot passed 32 MiB, the log could grow with it, so each key took disk twice | The log may reach 40 MiB first (854748c). This did not help; see below |

### Latency windows

A replay fed the real history an hour of 900 services in about a minute, from threads chosen at random. The figures are
resident MiB at minutes 15 and 60. The machine was busy, so the times are only rough.

| Windows are kept as | 8 threads | 32 threads | Longest hold on the history, each minute |
|---|---|---|---|
| Values in maps, in 288 MiB (0391ac5) | 342, 335 | 375, 369 | 90-340 ms |
| One buffer for each second, in 144 MiB (4319896) | 190, 201 | **244, 274** | 140-280 ms; 1.1 s with 4,500 services |
| **Pages of 4 KiB, in 144 MiB (fe07336)** | 190, 188 | 235, 240 | 20-50 ms; 0.25 s with 4,500 |

The replay cleared the first suspect: the old history was large, but flat by itself. It also caught the first fix making things
worse. Buffers of 200 KiB come from the allocator's 4 MiB pages, and each thread slowly filled its own, for seconds and again for
minutes. With one small size, any gap fits any later page.

Encoded windows must be decoded to be rolled up, which made that step slower. A minute is now added up ahead of time, two seconds
at a go, and again if late spans change it. The price is a few milliseconds more in every second.

### The hour after these changes

At 854748c memory passed on every node, and **the disk failed on two servers**; they went from 89 to 106 MiB and
from 80 to 98. The leader gained 12 MiB where it had gained 49, and a follower 16 where it had gained 28. About 8 of those 16 are
keys and events. It is one run, on 6 cores of a machine that was building and testing, where submitting a batch job took 832 ms at p99
(26 ms at 0d9edb4, on an idle one). Three earlier attempts collapsed at a machine load over 200, before the soak had cores of its own.

The disk did worse than before, at 17 and 18 MiB against 9 and 7. The snapshot accounts for up to 8. The rest is redb: it doubles a sparse
file, and does not always take the lowest free page, so blocks in use wander between the log's size and the file's length. The three
servers held the same entries in 55, 62 and 70 MiB at minute 34. Raising the log's allowance from 32 to 40 MiB was meant to stop keys
from counting twice, and probably gave that wandering more room instead.

### The log as a ring

We had called segment files the real fix. Working it through showed that they would have failed the same check: the log would take what it holds,
which swings from 0 to 40 MiB every seven minutes, so a five-minute median would depend on the phase. The wandering was also cheap to
reproduce. A replay wrote 400 MiB, an hour's worth, of a real soak's entry sizes into redb on tmpfs, in 20 s.

| Option | MiB of disk after 90 MiB of entries, and after 390; three seeds |
|---|---|
| Delete all that a snapshot covers, 128 entries to a write | 60.0 and 60.0; 60.0 and 60.5; **56.0 and 72.0** |
| **Delete a covered entry only when the table is over 48 MiB** (c379602) | 64.8 and 64.8; 64.9 and 65.0; 64.8 and 64.9 |
| Allocate the file's whole length | Not built. Flat only on the graph, and with a step at each doubling |
| Segment files, by hand or with `raft-log` | Not built. A sawtooth, a new format, and an append syncs in 1.46 ms where redb takes 1.0 |
| Shorter hashes in keys | Not built. It would save 1 MiB an hour, for a new format |

The file grew only just after a purge, when thousands of pages were free at once. In a ring, each write frees about what it needs, and redb takes that first.
The price is 5 MiB, and that entries outlive their snapshot on disk by a few minutes under load. No stored format changed.

In the hour's soak at 5870183 the disks rose by 4, 4 and 10 MiB, the last exactly at the bound. The soak still failed, on something new: a top relay that had been idle
took over when its peer was killed, and kept 14 MiB more. The judge tells a leader from a follower, but not a busy relay from an idle one. We left it as it is, since changing
it after the result would prove nothing. The fix is either to give that memory back, or a judge that compares like with like, and then another hour.

## A limit on specifications

A million jobs could each hold 100 KiB, so the ledger had no bound in bytes. It now keeps their sum, and checks it when it applies a
declaration. The encoded size would have been the simplest measure, but a thousand short variables take many times that in memory, and
`size_of` could differ between two builds that must agree. So a string counts as its text and 32 bytes.

A quarter of the 512 MiB is closed to best-effort work, so that a flood of it cannot shut out a promise. A real server took 6,185 jobs
with 65,000 bytes of environment each, and refused the next in 4 ms. It then used 467 MiB of memory and 1.1 GiB of disk.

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
  filling at minute 15. It became 288 MiB.
- Minutes first had half of that budget, on a guess of 480 bytes each. They measured 590, which is 57 minutes of 4,500
  services and short of the hour that rollups must cover. They were given three fifths, and three quarters
  of the halved budget. No run was long enough to reach either share.
- The first two soaks, and one of 20,000 hosts, collapsed when builds took the shared machine to a load of 200: hosts'
  resends swamped the relays, data was 44 s old, and two windows held more requests than the untouched service had sent,
  as they would if silent hosts' tasks had been replaced. Only their earlier minutes are used above.
- The snapshot was first put off until 48 MiB of log (251bc70). The log's file grew again in its second round, from about 57 to 68 MiB, and
  at that length the second round ended only after minute 15.
- mimalloc's sampled profile is good for names and not for sizes. It gave finished tasks 80 MiB, where a count gives about 50.

## Job records, the history's file and relays that take over

A soak of 35 minutes (95d0519 with the burst's fix, on an 8-core virtual machine) failed: a follower's disk went from 113 to 133 MiB between its first and last level, and its memory from 514 to 538.
The cause was [job records](job-records.md). The soak ends 36 jobs a second, a record takes 315 bytes and about twice that in memory, and their limit is two hours away.

| Option | Verdict |
|---|---|
| Smaller records | Their hosts and tasks alone are over the 10 MiB that 45 minutes may add |
| Records in a file of their own | Memory would be flat and the disk would not. A week of records has to be somewhere |
| Allow a server the stated size of its records (739cfdd) | Built, and taken back. It loosens the check, and the hour would never see a record pushed out |
| **Fill the records first** (4259b53) | 250,000 jobs are submitted and stopped, in 69 s. That fills the keys and events too, and the check is as it was |

The filling jobs' records are padded to just under the churn's mean size, or replacing them would itself be growth. The fill has a price: for ten minutes those jobs are
whole in memory, and the gaps that they leave could hide a small leak.

Two more things were changed:

- **The log counted records twice.** It might grow as large as the snapshot, which passed 40 MiB in twelve minutes. It may now grow to a quarter of it (68203dc).
- **The history's file was not checked at all.** The soak now gives it 256 MiB, which it reaches in 21 minutes, and fails it a tenth past that (682cc7b). It levelled off at 279 MiB, and on a server that
  had been killed at 284, which failed. The size had applied to the file's contents alone. They now get seven eighths of it.

A relay now has a new role once it carries a fifth more hosts than it began with, and each role is judged by itself. An hour fails unless it has judged some relay that carries hosts. A role may be
compared over as little as ten minutes, so a relay's leak of under 1 MiB a minute can pass.
