# A history that servers agree on

**State.** The decisions are in `crates/core/history`, with their simulation. Servers run them at commit 8ff47723, which is not merged. [What remains](#what-remains) says why.

**Problem.** Each server counts every bundle by itself, and hosts keep a delta until all servers have it. A server that falls behind copies a peer's
whole memory, and gets the rest from hosts, unmerged. A resent second costs it about twenty times a live one, so at 50,000 hosts it
[never caught up](an-hour-at-fifty-thousand.md). Servers that counted different deltas must be joined, and a join can only keep the fuller cell.
That one cause is behind LST-6, BST-8, CK-12, CK-16, HIS-3, K4, K3b, `late-sketches`, and what is left of REC-1 and OPR-8.

## Options

| Option | Outcome |
|---|---|
| Shard today's history over cores | Spreads the work, and a resent second still costs twenty live ones |
| Put the bundles in the Raft log | 15 MB a second beside every admission |
| Every server logs the bundles, Raft commits their names, and all merge alike | A prototype took 40 ms a second, without rosters or validation. Files can be copied only if every release merges to the same bytes. A late server needs both log replay and file copies |
| **The leader alone merges. Raft commits the names of its files** | Chosen. Followers have one mechanism, copying, whether they are current, late or empty |

Table formats such as Iceberg work the same way: immutable files, and a small manifest that changes by compare-and-swap.

## The design

1. Every server keeps its last 30 s of bundles in an `Inbox`, so a new leader counts what the last one had not sealed, and hosts resend nothing.
2. The leader's `Sealer` counts each bundle whole or not at all. Each second it seals a `Draft`: a file for each minute that it has cells of, the
   changes to the holes, and the *books*, which say what is counted. The books are written whole, so a new leader replays nothing.
3. Once a majority has synced the files, the leader proposes the `Change`. It applies only to the manifest that it was drafted from. Then hosts get receipts.
4. Upkeep is a second series of changes. It rolls seconds into minutes and hours, and drops files by age and size. Late data adds a small file, and
   only the jobs in that file are rolled up again.
5. Every server copies what `Manifest::wanted` lists and deletes what `Manifest::garbage` lists.

| Promise | How it is kept |
|---|---|
| Exact counts | One decision for each bundle, committed with its cells |
| A power cut, or the loss of a minority | Receipts follow a majority's sync and the commit. A server that starts commits a *fence*, which voids drafts that counted on its old disk |
| One host cannot fill another's hole | A second that a host has not reported is charged to that host, with the lives of its tasks in the ledger. Only its own report pays that debt |
| Late spans and dead agents | A second is whole only if the same agent also closed the seconds before and after it. This replaces rosters, gaps and doubts |
| Resends that merge | A host resends only what a receipt lacks, three deltas after it left. Silence is no reason, since one repeated delta spoils a merged bundle |
| Wrong clocks | Files only add up, and expire by the time that leaders have run. No bundle is refused for its date |
| Bounded memory | The inbox and the outbox by bytes, a seal by 200,000 cells, and each host's books by fixed counts. Forgetting only lowers coverage |
| A bounded disk | Seals wait while the files are over the limit and upkeep has work. The last few minutes of seconds and the present hour's minutes always stay |
| A file that no server has | Its finer or coarser copy serves, or else its seconds lose their coverage |

Designs that we dropped on paper:

- **Holes as columns of each second's cell,** as today. A day's outage would take 860 million cells. Holes are runs, in files of their own, and cancel when they are paid.
- **Files by time of arrival.** One host's backlog would ride in 5 MB files, and each late rollup would read them all.
- **Debts by job.** With every host silent, the books would grow by 15 MB. By host they grow by 2.5.
- **The ledger's word over the host's,** for seconds that the host has reported. Every exit would leave a hole until it is committed.
- **Counting a started server as whole once it has the manifest's files.** A draft under way may rest on what its old disk confirmed. Hence the fence.

## The simulation

`cargo test -p tailbound-history` runs 40 seeds, or `SEEDS=N`. Each has 1, 3 or 5 servers, two relays and five hosts, for 400 s with a fault about every 5 s.
The faults are power cuts, empty, old, damaged and full disks, splits, new leaders, relays that die, pause or are cut off, hosts that are cut off or deaf, and agents that crash.
Packets are lost, repeated and delayed. Raft is an ideal log, and the membership is fixed.

Every 2 s it checks that each committed file is on some disk. In a random query, each count must lie between what was confirmed and what was made, and
coverage may not exceed the true share. Two minutes after the last fault, every server must give the same exact answer from its own disk.

It passed on its first run, and then for 1,000 seeds. So we checked that it can fail. Six faults are planted in the simulated servers and hosts, and each has a test that it is caught, by seed 5 at the latest.
We also broke the core in 15 ways. The simulation caught 11, and the tests of one server two more. Two survived: a late minute that left its hour's rollup stale, and
verdicts read from a rollup that lacked late seconds. No test had rolled an hour up before its late data came. One does now.

## Cost

`cargo bench -p tailbound-history`: 50,000 hosts with 15 tasks each, 10,000 services and three top relays. One thread, with files in memory. Times are for each second of the fleet.

These are from one run of an unoptimised build (`opt-level = 1`) on a busy machine, so only their ratios mean much.

| | Today, on every server | New, on the leader | New, on a follower |
|---|--:|--:|--:|
| Steady | 733 ms, without its disk | 579 ms | 2 ms |
| Decoding bundles and watching for breaches, if not included above | 27 ms | 27 ms | 198 ms |
| A second that a server has missed | Twenty times steady, if resent | | 1 ms, and 4.9 MB |
| A second that hosts resend, merged | Not possible | 672 ms | 2 ms |
| A second in which no host is heard | | 265 ms | 2 ms |
| Rolling up one host's late minute | Rewrites 262 MB | 39 ms, and one minute's file | |
| Becoming the leader | | 67 ms | |

Each server writes 10.4 MB a second, of which about half is the books. The leader is not much cheaper than a server is today, since both decode every bundle and
encode every cell. The gain is in the followers and in recovery.

At 9374cbb2, a server with an empty disk copied 60 s of 10,000 services, 250 MB, over TLS on loopback, and synced it. Three runs of the same kind of build took 0.74 to 0.95 s,
which is 63 to 81 times real time (`cargo bench -p tailbound-historian`). Today a server catches up at 0.15 times. No optimised build has been timed.

The synthetic hosts vouch for their seconds at once. Real ones send many vouches a second later, which relays do not merge.

## What remains

At commit 8ff47723 real servers run this history, and the old one is deleted. It has the import, the rolling upgrade, restores, full disks and the manual. Three rolling upgrades from 39a60e16 under load ended with exact counts.
It was left out because about 300 tests of real clusters and three fault runs had not run on it, and nothing had been measured at scale. That commit is an ancestor of the main branch, without its changes. To bring them in:

```sh
git diff f436373c 8ff47723 | git apply -3
```

Its version of this page lists what was tried, what failed and what must come before a merge. The changelog will need these lines:

- The servers agree on one latency history, kept as files in `history/`. Hosts keep a measurement until a majority has it.
- The leader imports the fullest `history.redb` once the last server is upgraded, and each server then deletes its own. Leave as much free room as the file takes, and copy it first to be able to go back. Meanwhile an upgraded server's `status` shows no latency.
- The metrics `server_history_bytes`, `server_missed_sketches_total` and `server_misdated_requests_total` are gone. The leader's `--history-size` applies to all servers.

It deletes the mechanism behind LST-6, BST-8, CK-12, CK-16, HIS-3, K4, K3b, `late-sketches`, REC-1, OPR-8 and most of LIM-9.
