# openraft on redb

## The problem

Placements must be linearizable and survive a minority of crashes, with failover in about a second and a ledger of
hundreds of megabytes. Raft's algorithm is short, but membership changes, snapshots and pipelining are where
implementations go wrong, so we wanted a library.

## Options

The three Raft crates were built and read, and the first and last were run in a three-node test, before this crate was
written.

| | openraft 0.10.2 | openraft 0.9.26 | raft-rs 0.7.0 |
|---|---|---|---|
| Pre-vote | Yes | No | Yes |
| Pipelined appends | If we write the stream | Not tried | Yes |
| Maintenance | About 670 commits in a year, mostly by one author | Fixes only | Last released in 2023 |
| Advisories | None found | None found | A protobuf crash, and an unmaintained hasher |
| Fits a simulator | Through its runtime trait | Not tried | Best: it has no I/O |
| After a follower loses its disk | Loses acknowledged writes | Not run | Loses them, or panics |

We chose openraft 0.10.2. It is new, so it is pinned, and none of its types leaves the crate. What we gave up is raft-rs's
fit with the simulator, which runs [a stand-in](simulator.md) instead.

| Log store | p50 of a synced commit of 1 / 64 entries of 256 B | |
|---|---|---|
| A plain file | 0.19 / 0.36 ms | We would have to write its recovery |
| **redb 5.0.1** | 0.24 / 0.43 ms | One dependency, and transactions |
| fjall 3.1.13 | 0.14 / 0.24 ms | Its latest release did not resolve |
| raft-log 0.4.6 | 1.33 / 1.47 ms | Includes a 1 ms wait for batching |

Each is one run of 1,000 commits. A tenth of a millisecond did not outweigh redb's simplicity.

## What we built around it

- **One writer thread** commits whatever is queued in one transaction. With 256 writers the cluster commits about 100 times
  as many entries a second as with one.
- **Purging is spread out**, at 128 entries and then as many as were appended to a transaction, so that no append waits
  behind the deletion of a whole snapshot's worth.
- **Snapshots are due by bytes**, not by a count of entries, since entries range from 20 B to hundreds of kilobytes.
- **Raft has its own threads**, so that planning and HTTP cannot delay a heartbeat.
- **A storage error ends a session, not the process.** openraft stops at the first one and redb must be reopened, so the
  crate reopens both and passes the gate. One path serves a full disk, a failing one and a restart.
- **redb verifies its checksums only on opening**, so each value has a CRC too. After a crash redb takes a damaged last
  commit for a torn one and silently undoes it. The gate covers that, but not in a cluster of one, which therefore pays for
  redb's two-phase commit.

## Slow disks

We delayed every `fdatasync` of three replicas through `LD_PRELOAD`, wrote for 15 s, and then stopped the leader. Each
cell is one run on a busy machine.

| Delay of each sync | Elections while writing | Failover, at first | Failover, now |
|---|---|---|---|
| 100 ms | 0 | 1.3 s | 1.2 s |
| 300 ms | 0 | 3.4 s | 2.5 s |
| 500 ms | 0 | 7.5 s | 4.6 s |
| 800 ms | 0 | None in about 20 s | 6.1 s |
| 1,500 ms | 0 | None in about 20 s | 9.8 s |

An election needs three synced writes in a row, and a candidate timed out and began again before they were done. Longer
timers would have slowed every failover. Instead a server neither asks for nor grants a pre-vote until four times as long as
its last vote took to sync has passed. On a fast disk that is about a millisecond.

## Wrong guesses

- We expected a stalled disk to hold up heartbeats and cause elections, and had designed a workaround. openraft answers a
  heartbeat without waiting for later entries, and the table above shows none.
- Removal first judged the remaining servers by whether they had answered in the last 2 s. A test removed a live server
  just after another had died, and wedged the cluster in a joint membership. They must now answer after the request.
- A server's list of peers was saved on a timer. A founder that crashed within 100 ms of gaining voters still took its log
  for the only copy. The list is now saved before a promotion.

## Reads, timers and snapshots

You can read from any server, and reads are linearizable. A server answers a read once both of these are true:

1. The leader has heard from a majority since the read arrived, which confirms that it still leads.
2. The server has applied every entry that was committed by then.

Neither step trusts a clock. Concurrent reads share one confirmation. A follower that asks for the confirmation counts towards the
majority, so with three servers the leader need not ask the third. A read waits through an election, and is refused after 3 s.

| Timer | Value |
|---|---|
| Heartbeat interval | 50 ms |
| Election timeout | 600 to 800 ms |
| Time without hearing from a majority, after which a leader refuses writes | 400 ms |

A follower holds a pre-vote before it starts an election, so a follower that was cut off cannot unseat a healthy leader. Heartbeats do not wait
for the disk. A leader that gets SIGTERM transfers its leadership before it stops.

The server writes a snapshot in the background when either of these happens:

- The log has grown by 40 MiB, or by a quarter of the last snapshot's size if that is more.
- Applying the new entries has taken 3 s, or 1 s for each 4 MiB of the last snapshot if that is more. A restart would have to repeat that work.

The server deletes entries that a snapshot covers only when new entries need the space. So the log's file settles at about 68 MiB under a fleet's usual load. Bursts of large entries make it larger.

Old entries are replayed by the rules of the release that wrote them, so every server reaches the same state.

## The benchmark

`cargo bench -p tailbound-consensus` runs three Raft replicas in one process, over TLS on loopback and on one disk. It times writes, reads, failovers, restarts and
snapshots. Its state machine is a list of strings, and a real cluster's state takes longer to apply and to encode.
It has not been run on this release. The journal has [the figures for 0.1.0](measurements-of-0.1.0.md#consensus).

## Checks

| Command | What it checks |
|---|---|
| `cargo test -p tailbound-gate` | The real restart gate inside a model of Raft, in every interleaving. It also shows that three weaker rules lose data, and checks the witnesses against random rollbacks |
| `cargo test -p tailbound-consensus` | openraft's storage test suite, files with flipped bits, and clusters on real sockets and disks |
| The same with `--features mounts` | Disks that really fill. This needs user namespaces |
| `tailbound lab sim` | The restart gate together with the rest of the scheduler's logic, in [the simulator](../contributing/simulator.md) |
