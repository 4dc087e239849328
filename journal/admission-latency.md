# Where an admission's time goes

The aims were a p99 under 5 ms at light load, and under 20 ms at 500 a second. This is the first round of work on them, and
[planning ahead](planning-ahead.md) is the second. [The guide](../contributing/scale-benchmarks.md#admission-and-the-api) has the method, and [0.1.0's figures](measurements-of-0.1.0.md#admission-and-the-api) are kept here.

## First steps

4,000 simulated hosts, three runs each, in ms. The first two rows alternated on one machine; the third ran on another of the same kind.

| Commit | Change | Light p50 | Light p99 | Busy p50 | Busy p99 |
|---|---|---|---|---|---|
| `6a8d3c5` (`baseline`) | | 6.0-6.2 | 14.5-20.5 | 6.6-8.8 | 17.6-27.7 |
| `abfae64` | A scout searches for work | 5.5-6.0 | 12.5-16.9 | 7.1-7.9 | 17.2-18.4 |
| `20d35d4` | One quorum check for a forwarded write | 4.5-4.8 | 10.7-11.7 | 6.0-7.4 | 13.6-20.5 |

**The scout.** In `baseline` the admission lane also visited every service. The leader used a third of a core more than a follower
at light load, and we took that for the tail's cause. A third lane that commits on its own would charge a host's measured headroom
twice, so the scout only names jobs and the lane decides them again. The gain was smaller than we guessed: the ranges overlap.

**Then we measured the parts,** as we should have first. Medians on an idle 8-core virtual machine with 100 hosts:

| Request | To the leader | To a follower |
|---|---|---|
| No quorum (`health`) | 0.84 | 0.80 |
| A read | 1.95 | 2.17 |
| A write with no planning | 4.35 | 6.28 |
| A guaranteed job | 4.25 | 5.96 |
| The same, logs in memory | 3.70 | 5.26 |

Planning does not show, and the disk costs 0.6 ms. The rest is messages between threads and processes; in a profile of the busy
leader, task switches were the largest entry. A forwarded write confirmed the quorum twice, through the same leader, so the second check went. A leader lease would
remove the first too, but then 503 and linearizable reads would rest on clocks.

## Large reads

At 4,000 hosts, medians in ms:

| Commit | `fleet` | `/metrics` | Traefik | Prometheus |
|---|---|---|---|---|
| `baseline` | 118-144 | 113-175 | 53-80 | 132-138 |
| `20d35d4`: a parallel iterator over jobs | 93-121 | 93-124 | 33-53 | 50-86 |
| `66b1c2f`: one history query a service (one run) | 100 | 104 | 42 | 65 |
| `658cf98`: jobs shared out singly | 47-63 | 67-84 | 16-17 | 35-40 |

Eight threads first gained little, and we wrongly blamed the history's lock. The largest services are neighbours in the list, so
the thread with the first run of jobs had most of the tasks. The last row's runs were shorter, and left fewer finished jobs behind.

## Three stalls

Two things were then not understood: writes queued for hundreds of milliseconds at 20,000 hosts, and nearly every run had an
admission of 20 to 50 ms, even with 10 hosts. We put a timer around each stage and profiled the leader thread by thread.

**Each new job looked at every service.** The admission thread spent 69% of its samples in the search for a resized service that
runs the same program, among 4,500. The ledger now has an index (`8efdff4`). We had suspected the log and the batch lane's
entries, and the earlier finding that planning does not show was made with 100 hosts.

**The kernel's table of descriptors.** The client's light p99 was over 20 ms while the leader's own was under 10. In a process
with threads, Linux waits for an RCU grace period each time that table doubles. A loop of `dup` stalled for 45, 24, 23 and 7 ms
at descriptors 256, 512, 1,024 and 2,048. A thousand clients cross those marks in each server, and in the benchmark itself, so
part of this tail was never the product's. Every node, and the benchmark, now grows the table once at its start (`0e5f65b`).

**The lock on the measurements.** Writes waited up to 90 ms, though no commit took over 20 and no turn's planning over 15. The lane
read the fleet once for each write, and waited 0.6 ms at p99 for the task that takes digests in: 300 ms in every 5 s. That task
now builds the next view on its own (`f8eddd2`), and the wait is under a microsecond.

Single runs of 12 s at 20,000 hosts on 32 cores, in ms:

| Build | Light p50 | Light p99 | Busy p50 | Busy p99 |
|---|---|---|---|---|
| Before (three runs of 15 s) | 6.8-7.7 | 22-31 | 19-237 | 179-444 |
| With an index of resized jobs | 7.1 | 35 | 10.2 | 65 |
| And the shorter way below (`2385b11`) | 5.8 | 23 | 8.6 | 74 |
| And the two other stalls fixed | 6.4 | 15 | 8.8 | 39 |

## Old against new

`7cba2c9`, before all of this, and `4252e35` ran in turn on one 32-core machine, three times each, under the same benchmark
program. In ms:

| Hosts | Load | Old p50 | New p50 | Old p99 | New p99 |
|---|---|---|---|---|---|
| 4,000 | Light | 5.5-6.0 | 4.2-5.0 | 10.5-18.8 | 8.6-10.7 |
| 4,000 | Busy | 6.8-7.4 | 5.3-6.2 | 16.9-22.8 | 12.4-14.5 |
| 4,000 | During snapshots | 7.1-13.0 | 6.2-7.6 | 18.0-39.2 | 13.9-17.6 |
| 20,000 | Light | 8.1-13.0 | 5.7-7.9 | 24-53 | 15-27 |
| 20,000 | Busy | 65-3,872 | 10-12 | 328-7,913 | 45-57 |

In the old build's worst run 3,655 admissions failed. The light p99s overlap. The new build's busy p99 at 20,000 hosts is above
the 39 ms of the single shorter run. We did not find out whether that is noise or a later change.

## Round trips, syncs and wake-ups

A write through a follower made four round trips between servers: follower to leader for the quorum, leader to followers for the
same, the forwarded request, and the append. It waits for one sync, since the leader's runs beside the followers' already.
Reading the code, we count about twenty hand-overs between threads.

`2385b11` made three changes, which together took 0.7 to 1.7 ms off the light p50 in three pairs of runs.

- **The follower is a witness.** Its request carries its vote, read after the client arrived. If that is the leader's own, it says
  what a heartbeat's answer would, and with three servers the two are a majority. That is one round trip less, with no clock.
- **A follower does not wait to apply** before it forwards a write whose token it knows. The leader checks the token again.
- **The feed has its own threads,** so no request waits behind a merge of sketches.

## Designs that we did not take

Each was a switch in a trial build that was not kept. These are single runs, so only large differences mean anything.

Some were rebuilt later, on newer code, and **not measured again**: short batch entries in `ba1f567`, applying off Raft's threads in
`7491896`, and the numbers of threads as switches in `d0d2079`. The allocator's are mimalloc's own environment variables. The append-only log was
only ever a timing of the disk, and the build with no sync has no commit; `crates/lab/chaos/planted/ack-before-fsync.patch` comes close to it.

| Design | Measured | Why not |
|---|---|---|
| A purpose-made append-only log | A 4 KiB overwrite and sync takes 0.76 ms, or 0.66 with `O_DIRECT`; an append, 1.46. A redb commit takes 1.0 on the same disk. With **no sync at all**, at 4,000 hosts: light p50 4.7 to 4.0, p99 10.5 to 7.7 | It could win 0.3 ms, and even a free disk misses the aim |
| Batch entries of 150 to 250 changes, in place of 1,000 placements and 500 reported changes | Applying falls from 4.4 to about 2 ms at p99. Busy p99 at 20,000 hosts: 74 to 59, and later 39 to 30. A burst falls from 33,000-40,000 tasks a second to 27,000-28,000 | It still misses 20 ms, and at that rate a burst at 20,000 hosts would miss its own aim |
| One thread for Raft | Light p50 4.8 against 4.4, busy p99 86 against 52, on 8 cores | Worse |
| Four threads each for the API and the feed, with the small entries | Light p99 8.6 against 10.5 at 4,000 hosts | Within the noise, and four merges waiting for the history's lock would stop the digests. [Later runs](planning-ahead.md#threads) at 20,000 hosts changed our mind |
| Applying large entries off Raft's threads | Busy p99 56 against 59 | No gain |
| No huge pages, or no purging, in the allocator | Busy p99 75 and 57 against 59 | No gain. We had guessed that page faults made the 20 to 50 ms |
| Two admission entries in flight | Not built | Both would foresee the same job id, so the second would conflict |
| A leader lease | Not built | A write just after a partition would end as unknown, and not as refused |
| Shorter election timeouts | Not built | A follower would no longer ride out a stall of 0.6 s, which a busy machine has |

## What remained

At light load and 4,000 hosts, the median of 4.7 ms is 2.2 in the lane (0.1 planning, 0.9 the sync), 0.6 for the quorum, and the
rest in forwarding and in the client, whose connection is usually new. No one stage is left to remove.

At 20,000 hosts the slow writes come once a second, in the same few tenths of it, and in them every stage is two to five times
slower: a commit takes 8 to 15 ms. Hosts report once a second, and the simulated ones and their relays share the servers' cores.
With those at `nice 15`, one run had a busy p99 of 20.5 ms in place of 45 to 57. Servers on machines of their own were not measured.

A change to a large service holds the lane for its whole planning: about 0.1 s to restart or roll back 3,700 replicas. Its profile is
flat, and all cache misses. Planning it aside would need a second lane that grants room, which the scout was built to avoid.

Timing the operations also showed that removing the leader always took 250 ms, with 10 hosts too. It handed over, could then not
write its own revocation, and the client retried after a 504. Its successor now does both (`c799b1e`), in 29 to 46 ms.
