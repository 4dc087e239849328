# A history that servers agree on

**State.** Servers run it, and the old history is deleted. At 50,000 hosts it [still falls behind on separate machines](the-agreed-history-at-scale.md). [What remains](#what-remains) lists the rest.

**Problem.** Up to release 0.5, each server counted every bundle by itself, and hosts kept a delta until all servers had it. A server that fell behind copied a peer's
whole memory, and got the rest from hosts, unmerged. A resent second cost it about twenty times a live one, so at 50,000 hosts it
[never caught up](an-hour-at-fifty-thousand.md). Servers that counted different deltas had to be joined, and a join could only keep the fuller cell.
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
   changes to the holes, and the *books*, which say what is counted. The books were written whole, and are now [written in pages](books-in-pages.md).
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
| Resends that merge | A host resends only what a receipt lacks once a later delta is heard, or three later ones where relays may reorder them. Silence is no reason, since one repeated delta spoils a merged bundle |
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

| | 0.5, on every server | New, on the leader | New, on a follower |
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
which is 63 to 81 times real time (`cargo bench -p tailbound-historian`). In 0.5 a server catches up at 0.15 times. No optimised build has been timed.

The synthetic hosts vouch for their seconds at once. Real ones send many vouches a second later, which relays do not merge.

## What real servers changed in the design

| First plan | What we found | Now |
|---|---|---|
| The last 3 s have no coverage until they settle | Four tests of callers wait for the second that has just ended to be covered, as a user's script might. They never passed. Settling early while nobody owes a second gained 2 s, which was not enough, and one silent host would have undone it for every job | Each seal also writes the holes of the unsettled seconds, which the next seal replaces. The very last second stands on its host's word, as in 0.5 |
| Lives come from the ledger alone | The ledger knows neither gateways nor what a router calls, so a dead gateway's callers would have looked covered | The books keep what each router last called, for 300 s. After that the ledger's silent proxies speak for it |
| A router's calls are those of its host's latest delta | The first fault run found a second with 18 of about 37 calls at a coverage of 1. The next agent had listed no calls before the missed seconds were settled | Calls have lives too, which end only with the first second that is closed without them |
| A life's start is worked out from the task's age | The cluster's own clock stands still without a leader, so a task that was granted just before an outage seemed to begin after it | The ledger keeps the starts and ends that are not settled yet. Any other live task began before the unsettled seconds |
| The fullest server must lead for the import | A leader cannot choose its successor | The leader weighs every server's `history.redb`, and the fullest streams its own |
| A new message for receipts | A relay of 0.5 would drop it | The old message has new fields. Without them it still confirms a prefix. A contributor's `holds` tells the leader that the whole path is new |
| A host resends for its last 8 starts | A test has a crash loop of 300 starts | 512 starts. A receipt names only those that the host says it holds |
| Resends wait 3, 6, 12, 24 and 48 s | With 10% of messages lost or repeated, one seed of 100 still lacked a delta after 40 s | The wait stops doubling at 12 s |
| Save the manifest every minute, for restores | Its books would be deleted within a second, and lost books refuse a day of resends | It is saved every 5 s and at a stop, and its files stay until the next |
| Garbage is deleted from the start | A folder from another epoch has higher terms, which would make a new draft look overtaken | Nothing is deleted before the fence, and then all that the manifest does not name |
| A short disk sets the limit to what it can hold | Another program that filled the disk would delete the whole history | The limit becomes the size that the history had when the disk ran short |
| Probes follow the leader's place in its inbox | A slow sync would have a small cluster's hosts put their sketches off | The leader stops echoing them only when 32 MiB wait, and [later](the-agreed-history-at-scale.md#the-fix-written-again) 192 |

## What remains

### What has been tried

| Check | Result |
|---|---|
| A real rolling upgrade from 39a60e16 under load: three servers, two relays and a host, by hand, three times. One began with the relays and the host | Every server ended with exactly the requests that were sent: 3,475, 1,619 and 2,886. In the last two, every server answered throughout |
| The five stored folders of earlier releases | The import gives the requests and attempts that 39a60e16 reports for them |
| The tests of `feed`, `history` and `historian`; of callers, reports, history, coverage and stored data on real clusters; and `shown_history` | Pass at the last commit that changed code. So does Clippy |
| About 180 more jobs of `cluster` and `peers`, chosen as those that read the history or restart servers; the tests of `hierarchy`; `codec`'s `released` | Passed at earlier commits, before the last merge |
| The simulator | Passed at the first commit that servers ran. At the last it was stopped after 150 s, with 2 of its 9 tests passed and none failed |
| Fault runs | The first quarter failed once, which found the bug in routers' calls above, and passed after its fix. The second quarter passed. The third was stopped by hand after 330 s, with no verdict; the others take about 290 s, so see whether it hangs |

The machine's load was 50 to 180 on 32 CPUs throughout, so no run says anything about speed.

### The second reading

A model that did not write the history read it and its changed tests, and then ran these.

| Check | Result |
|---|---|
| The `core` lane, with the simulator | All 2,088 passed |
| The `cluster` and `peers` lanes | 518 of 519. The other met the limit in [TD-4](bugs/TD-4.md), since other programs kept 35 GB in a tmpfs |
| Rolling upgrades from 39a60e16, servers first and servers last (`tests/upgrade.rs`) | Every server counted every span after each stage, in one run of each |
| Three servers on small disks, of which the leader's fills; each server's folder emptied or replaced by an old one; a restore (`peers/shown_history.rs`) | Passed |
| A step of the servers' clocks that no host hears, which halved the old history's coverage | Coverage returns to 1 |

One changed test asked only that coverage be at most the share counted, which 0 would pass. It now asks for that share again, within rounding.
The splits' tests kept the weaker form in mid-run, and ended on exact windows. It took a coverage of 2/3 beside an agent's restart for sound, and a third reader showed that it is not. [Both are put right](history-promises-restored.md).

The simulator's history has ideal disks, and its ledger stays at version 1, so it keeps no ended lives.
Two findings of the first fault run (seed 2) were never traced: 3,138 failed requests after `depot-power-loss`, and a hog with too few samples after `host-cut`.

### Known gaps

- Until the last server is upgraded, an upgraded one shows no latency in `status` or `/metrics`, refuses `/incidents`, and as leader sees no service in breach when it places batch work. The same holds for the last while a majority's disks are full. Floors work in both cases.
- The import needs as much free room as `history.redb` takes, and waits for it. Seconds that the old history had charged to a silent host keep a low coverage when that host delivers them.
- Time can still go back (group 8 of the known bugs). Repeated seconds add up and lose coverage, but nothing logs a high-water mark yet.
- `/incidents`, `top` and `why` decode every job's files on each call. At 10,000 services they will need a cache.

### Then

Half or more of what the leader writes is books, which could be written whole only every few seconds. A seal comes 0.6 s into each second, so a large cell's deltas may miss it, wait a second longer, and be spilled to their hosts' disks.
