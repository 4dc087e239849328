# Latency history on disk

**Problem.** A promise is judged over weeks, and the history was a day in memory at best. Restarting three servers 1 s apart took
a window of 1,500 spans to 0 on all of them: each copied a peer that had not yet copied anything itself.

## What has to be atomic

A server counts a delta once because it remembers the delta's number. If the windows reach the disk and the numbers do not, a resend counts
twice; the other way round, it is refused and lost. So a checkpoint is one cut of both, which a copy between peers already was.

That leaves the seconds after the cut. These options were weighed on paper, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| Sync each bundle before its receipt | Ten or more syncs a second on the log's disk. A receipt that takes over 1 s also slows resends, so a busy disk would look like a congested relay |
| Accept a loss of 5 s | A window that was read whole would shrink after a crash |
| **A receipt has a second number: how far the disk has got** | Hosts keep about six deltas where they kept one or two. Resends still go by the first number |

It also covers a full disk with no further code: the second number stops, and hosts keep their deltas as they do for a dead server.

**Overlooked:** a receipt comes only in answer to a delta, so a host whose last task had ended kept its last deltas for a day. An old test of the
sockets caught it. Such a host now repeats its last delta every 6 s until it is stored.

## Where the slices go

| Option | Why not, or what it costs |
|---|---|
| The Raft log | Megabytes a second in the way of admissions |
| A file for each minute | A late host changes hundreds of old seconds at once. Making that atomic with the numbers needs a manifest and a collector: a small database |
| redb, keyed by job and then time | Best for one job's query, but each checkpoint would rewrite a page for every service |
| **redb, keyed by time, with the 4 KiB pages that memory already holds** | Writes go to the end. One job's second is one page |

Again only the last was built. `cargo bench -p tailbound-archive` feeds it 70 minutes of 900 services with 40,000 requests a second each.
The sizes are exact. The times are from one run on a machine at a load of about 50, and are only a functional check.

| | |
|---|--:|
| Slices; blocks in use; the file's length | 1,087; 1,144; 2,176 MiB |
| A checkpoint of 5 s: median; longest | 24; 51 ms |
| A start | 1.1 s |
| One service's hour, by seconds | 103 ms |
| A report on all services | 1.7 s |
| Adding up an hour | 129 ms |

A report over five full weeks was not timed. It reads 780,000 more cells, where this one read about 400,000.

`lab scale soak --hosts 1000 --relays 2 --seconds 150` was run once before the disk and once after, side by side, as dev builds on the same busy machine. Other changes lie
between them too. Both found every window exact, and the times of writes were alike. A follower went from 0.11-0.14 cores to 0.13-0.16, and from about 100 MiB to 125. That too is only a functional check.

The fault runs used to excuse any loss before the death of all servers, and no longer do. Two runs, of eleven faults from a power loss of all servers to an outage of
over two minutes, ended with all 419 windows exact. The soak's check for a flat disk now leaves this file out, since it is meant to grow for five weeks.

## Seconds that have left memory

An hour of seconds is 1.1 GB at that size, so most are on disk alone while their minute is still in memory and taking late arrivals. Those
are added to the seconds on disk too. But after a server adopts a peer's copy, its old seconds and its new minutes come from different
histories, and a resend could be in one already.

Copying the seconds along would have made each copy eight times as large. Instead **the coarser slice is the authority**: a query splits a minute
only for the jobs whose seconds add up to it, and otherwise answers with the whole minute. The same rule picks which seconds to fetch from a peer.
For that, every field of a cell had to add up in any order, which `expected = max(expected, tasks)` did not; see [coverage](coverage-from-holes.md).

## Two series

Requests and spans are the same for a job with no port traffic. A cell holds a second histogram only once they differ, so such a job pays
about ten bytes a cell for the new fields, and no second merge.

## Batch CPU time

It could have gone with a task's final report, through the log. That would have changed a stored format, and given a total but no history. In the feed it
is counted once and rolled up like any sketch. The price is one figure for the whole cluster, since a cell for each of thousands of one-task jobs a second would
outweigh all the services.

## What keeping it made dangerous

A restart used to cure whatever was wrong with a history. Three things would now have lasted. The first was found by a test, and the others by reading.

- One flipped bit in redb's own pages hid four seconds, at a coverage of 1. Each page had a checksum, but nothing said that the page should be there.
  The header now lists its slices, and a missing one is noted as a hole.
- A clock a year ahead would have expired every hour, and once put right would have found the present older than all that it keeps. Hours now expire by their number, and the store rewinds.
- A history that filled its disk up to the reserve would have stopped being written, and so stopped being pruned. It now stops growing first.

## The tail of a dead agent

The fault check found one server's `report` short for good, by 7,000 requests and two bad windows. An agent had died while that server was away, so nobody
sent its last deltas again. They left no hole, and were too few to look like falling behind, so the server never copied a peer. `/latency` hid it by asking the peers.

| Option | Verdict |
|---|---|
| `report` asks the peers too | It mends one reader, and the loss becomes permanent when those peers are replaced |
| Beacons carry each dead incarnation's last sequence | Their size would grow with the fleet |
| **Beacons carry the count of deltas made before a common second, 15 to 30 s back** | Two numbers. A server copies when both counts have stood still for 3 s and the peer's is higher, so resends that are under way cause no copy |

## An agent that dies behind a split

The next run lost 24 s of one host on every server. Its agent was killed 5 s after a split healed, with half of its backlog resent. The one server that had those
seconds then copied a peer's history, which was longer, over its own. Two histories cannot be merged, since their sketches do not say which deltas they hold.

We could have stated that as a limit, and coverage was honest about it. But an outage of the servers is just when operators restart agents. So a host now appends to a file
the deltas that some server has lacked for 2 s, and the next agent resends them under their old names.

- **Writing every delta** would be simpler, but puts a write each second beside services that sync. A sound host writes nothing.
- **Continuing the old sequence** would need no second set of receipts. But a delta that was sent and not saved would have its number used twice.
- The last inherited second is sent as unmeasured, since its late requests died with the agent. A server may also doubt the last second that it had
  when the new agent appeared, so coverage can stay low in two seconds and not one.
