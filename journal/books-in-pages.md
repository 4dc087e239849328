# Books in pages

**Result.** The books cut nothing that a host still holds, and a seal no longer grows with what hosts owe. At 50,000 hosts with a minute's backlog it writes 10 MB where it wrote 564, in a fifth of the CPU time.
That is the sealer by itself, in an unoptimised build. **No large cell has been run.**

**Problem.** The books of [the agreed history](agreed-history.md) say which deltas are counted and what each host owes. Each seal wrote them whole.
They grow with the backlog, so [lateness fed itself](the-agreed-history-at-scale.md#the-limit), and the limits that kept them small [lost measurements](bugs/XS-2.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Raise the limits | The loss comes later, and the collapse sooner |
| Have hosts send in order, so that there are no gaps | Bad seconds must go at once, and agents of 0.6.0 would make gaps anyway |
| Write only the hosts that have changed, whole | Every host changes in every second, and the late ones are the large ones |
| Log the deltas' names, and have a new leader count them again | Rosters are most of those bytes, and every later release would have to count by the same rules |
| Log the changes, and write the whole books now and then | That seal takes 3 s, just when the leader is behind |
| **Log the changes, with a share of the hosts whole in each seal** | Chosen |

## The design

1. What is stored of a host changes only by an `Entry`, such as "this delta is counted" or "these tasks are owed in these seconds". The leader and a reader apply entries with the same function.
2. Each seal writes one *page*: its entries, and as many bytes again of whole hosts. Hosts take turns, and a page is dropped once every host has a later whole copy.
   However little changes, a round takes about 1,024 seals at most. So books that are over 1,000 times a seal's entries do add to its cost.
3. Gaps, debts, doubts and waiting vouches are kept in order and searched. Nothing that is done for each delta or seal walks them.
4. A receipt has the 16 oldest and 16 newest runs of counted deltas, and those of the deltas that were just heard. A host that missed the receipt for any other sends that delta again.
5. A gap closes only by its delta, or by the host's word that it no longer has it. Debts are swept after 25 to 50 hours, when both the clock and the history's age say so.

| Case | What happens |
|---|---|
| The cluster version is below 4 | Each seal writes the books whole in the format of 0.6.0, without the limits. A leader of 0.6.0 can read them, and applies its own limits |
| A new leader finds that format | It reads it, and its first page has every host |
| An earlier page is lost on every server | The leader still has the books in memory, and writes them all again. If it falls within those two seals, the books are lost, as they are with the newest page |

## The limit

For 50,000 hosts with 15 tasks and up to 20 calls each, and 10,000 services. The cycles are estimates, with 300 for a miss of the cache.

| A seal must | Bytes | Million cycles |
|---|--:|--:|
| Sort, encode and checksum 15,000 cells | 5.2 MB | 16 |
| Say which hosts delivered | 6 KB, at a bit each | |
| Find each host's books, and make its receipt | | 35 |
| **With no host late** | **5.2 MB** | **51, or 17 ms at 3 GHz** |
| Charge 35 lives for each late host, at 3,000 cycles a host | Up to 1.5 MB of holes | Up to 150 |
| **With every host late** | **6.7 MB** | **201, or 67 ms** |

Bytes are at 1.25 times the limit with no backlog, and 1.5 times with one. **CPU time is 6 to 8 times the limit in this build,** so the goal of twice is not shown.
In a profile, the seal's own time is spread over the walk of each host's small lists, the receipts, and the hash map of charges.

## Measured

`benches/seal.rs` in `crates/core/history`, against the sources of 5d7a47e3. Both were built in the `dev` profile (`opt-level = 1`, with debug assertions), and ran on one thread with files in memory.
Other work kept the machine at a load of about 100 on 32 CPUs, so the times are CPU times, and even those vary by up to twice. Each is the mean of 12 seals, and the range is over three runs.
At 4,000 hosts old and new alternated, and at the larger sizes they ran side by side. The old one ran once at 50,000. Every case ended with exact counts and full coverage.

In a *backlog*, each host holds one second of four back. A third of the tasks are vouched for a second late.

| One seal | Hosts | Old, ms | New, ms | Old, MB | New, MB |
|---|--:|--:|--:|--:|--:|
| No backlog | 4,000 | 14 to 18 | 6 to 10 | 2.8 | 0.5 |
| | 20,000 | 108 to 127 | 30 to 37 | 14.8 | 2.6 |
| | 50,000 | 378 | 93 to 102 | 37.5 | 6.5 |
| Every host has a minute's backlog | 4,000 | 157 to 200 | 29 to 43 | 42 | 0.8 |
| | 20,000 | 1,300 | 167 to 187 | 223 | 4.1 |
| | 50,000 | 3,000 | 538 to 571 | 564 | 10.2 |
| A fifth have three minutes' | 4,000 | 115 to 135 | 11 to 19 | 29 | 0.6 |
| | 20,000 | 644 to 721 | 71 to 87 | 153 | 3.2 |
| | 50,000 | 1,900 | 222 to 248 | 388 | 8.0 |
| Every delta just misses its seal | 50,000 | 668 | 233 to 322 | 38 | 7.2 |

A seal with a backlog is still dearer than one without, since in each second most of those hosts are late or open a gap. A test checks that its bytes do not grow with the backlog's length.

| What it costs, at 50,000 hosts, in seconds | Old | New |
|---|--:|--:|
| **A new leader reads the books,** with no backlog | 0.13 | **0.7 to 0.9** |
| The same with a minute's backlog | 2.4 | 2.4 to 3.3 |
| The same with a fifth late | 0.9 | **2.3 to 2.6** |
| Counting a second, with no backlog | 0.32 | 0.25 to 0.27 |
| Counting one new second and four old ones, after a minute's backlog | 4.1 | 1.8 to 2.8 |

**The leader's memory now grows with the gaps that hosts hold.** By the sizes of the types, a gap takes about 150 bytes, if the host's tasks and their measured shares stay the same.
An hour of this backlog on 10,000 hosts is then 1.4 GB. It was not measured.

## Wrong guesses

- **That the limits could just go.** In the first version each gap took 1.2 KB, nearly all of it copies of the host's tasks, which made that hour 11 GB. Equal lists are now shared.
- **That the old benchmark's books were the real ones.** Its hosts called nothing, and their first second was never owed. With both, the old books take 32 MB and not 5.
- **That a host resent 16 deltas for each new one,** as its comment said. It was for each receipt, so slow seals slowed the catching up too. Seed 15 of the new simulation found that.
  The first fix sent a burst at every poll, and so four times as fast after an outage. The extra bursts now go one a second, and only while a receipt is overdue.

## Where it stands

**Done.**

- [XS-2](bugs/XS-2.md), on real processes and in the seeded tests.
- The pages, with books stored by 0.6.0 and by this release as test data.
- Rolling upgrades from 0.6.0 on three real servers, with a backlog on one agent and old and new leaders in turn. Every second ended exact on every server.

**Not done.**

- No whole cell was run, and no optimised build was timed. None of the goals for recovery after an overload is shown, at any size.
- The one-machine test does not yet show the old collapse. Only this benchmark does.
- The leader still counts nothing while it drafts a seal, and still seals 0.6 s into each second. By the table, deltas that miss their seal make it nearly three times as dear.
- Until the cluster version is 4, seals cost what they did, and more once a host is past the old limits.

**Measure next,** in this order.

1. This benchmark in a release build on a quiet machine, against the limit above.
2. `lab scale overload starve` at 4,000, 20,000 and 50,000 hosts, with the leader on 8 CPUs, first on 0.6.0 to see it fail. Record the leader's memory, and the time of a failover during the backlog.
3. Counting, which is now the larger part: two and a half times a seal with no backlog, and three to four times while hosts catch up. The profile's largest entry is `Histogram::merge`.
   An old second costs about twice a new one. If a leader has no room for one old second with each new one, a minute's backlog cannot clear in 60 s.
4. A seal that waits for most of a large cell's deltas, and then one that is encoded beside the counting.
