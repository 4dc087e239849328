# The agreed history at 50,000 hosts

**Result.** On one machine, with synthetic relays, [the agreed history](agreed-history.md) now heals in 15 s after a failover at 50,000 hosts. After a minute's overload it heals at 20,000 hosts, but not at 50,000.
**On separate machines it fell behind within a minute of full load, with no fault,** and the hour was given up. [The limit](#the-limit) is the cost of a seal on a leader of 8 cores.

## The test

Hosts and their relays need about 25 cores at this size, which leaves one machine nothing for the servers.

| Option | Outcome |
|---|---|
| Relays that replay canned bundles | No receipts, resends or limits, which are what failed before |
| Real hosts and lower relays, joined by calls in place of sockets | About 11 cores, by estimate. Not built |
| **Real host logic under a real top relay, with sketches made from counts of tasks** | Chosen. 2.2 cores for 50,000 hosts, or 4 with 20,000 batch starts a second |

It cannot kill or pause a relay. Its stand-in for a lower relay sends all that it has gathered once a second, and its hosts get two pulses a second, not four.

## Runs

Release builds, with `lab scale overload outage failover wipe starve --hosts 50000 --synthetic-relays 3`.

| Run | Machine | Outcome |
|--:|---|---|
| 1, 2 | 12 CPUs that other work shared | Void. Threads waited three to seven times as long as they ran, and the cell never filled |
| 3 | 32 quiet CPUs, `--batch-rate 20000` | Below |
| 4 | The same, a soak of 130,000 hosts | Refused: a cluster knows at most 100,000 host names. That is the next limit |

| Run 3 | Goal | Measured |
|---|---|---|
| Exact after a follower's 10 s outage | Within 10 s | **13.3 s** from its start |
| Exact after the leader's 10 s outage | Within 10 s | **Not within 90 s.** Hosts were fresh, and a service was admitted, within 0.4 s of its return |
| Catching up from an empty folder; a minute's overload | 10 times real time; 60 s | Not reached, since the run ended at the failover |
| The leader, in readings of 4 s during the first 15 s of batch work | 6 cores, 6 GiB | **6.2 to 7.0 cores,** 3.6 to 4.1 GiB |
| A follower | | 2.7 to 3.0 cores, 2.3 GiB |
| Measurement age, p99 | Under 2.5 s | 1.4 to 2.5 s |

`cargo bench -p tailbound-history` ran on the same machine, in a release build. For each second of the fleet, in ms of one thread:

| | Decoding | Counting | Sealing | Upkeep | In all |
|---|--:|--:|--:|--:|--:|
| Steady, on the leader | 123 | 165 | 122 | 50 | **460,** where the goal was 200 |
| A second that hosts resend, fully merged | 134 | 191 | 128 | 2 | 455 |
| No host is heard | | | 205 | 4 | 209 |

A follower checks a second's files in 1 ms, and also decodes the bundles to watch for breaches.

**Wrong guess: that the books take 5 MB.** The benchmark's hosts call nothing. With 20 callees each, run 2 wrote 22 MB a second, most of it by our count the lives of calls, at 16 bytes each.
They now take 6. In run 3 the largest files still had 24 to 58 MB, while hosts owed seconds.

## Why the failover did not heal

This was not traced. For all 90 s the hosts' CPU swung between 0.7 and 1.5 cores in each process, and the history grew by 8 MB a second, twice its steady rate. The likely cause:

1. A new leader replays its inbox of 256 MiB, and echoes no probe while over 32 MiB wait. So the relays have hosts put their sketches off.
2. The leader decodes, counts, seals and commits one after another, which leaves it little more than the hosts' own rate.
3. A backlog that trickles in merges poorly, since a bundle from a few hosts has most of the services in it. It overloads the leader again, and more seconds are put off.

## At 20,000 hosts, and with a fix

One run each, on 32 quiet CPUs in release builds. The fix was c418c352, which was never merged, since no test had run on it. **That commit is lost.** Its leader decodes on four threads, counts while a seal commits, and has hosts put sketches off only when its inbox is three quarters full.

| Seconds until windows are exact | Failover | A follower's outage | Its empty folder |
|---|--:|--:|--:|
| 20,000 hosts, 8,000 batch starts a second | 4.3 | 3.7 | 5.6 |
| The same, with the fix | Within 60 | 7.0 | 9.1 |
| 50,000 hosts, 20,000 batch starts a second, with the fix | **Within 90** | 11.7 | 15.8 |

The two failovers' exact times were cut from the output. The last run was stopped by our own limit of 230 s after its third event, before its final checks.

## The fix, written again

41d51704 has the same three changes. They were not measured apart. A seal's files and receipts are made when it is drafted, so what is counted during its commit belongs to the next.
If another change takes a seal's place, the leader counts again from the bundle at which its last committed seal was *drafted*. Tests lose the lead at four points of two seals, and void a seal with a fence.

Release builds ran `lab scale overload EVENTS --hosts 50000 --synthetic-relays 3 --batch-rate 20000 --within 90`. Times run from the event's end, which for an outage is the server's new start.

| Run | Build | Machine | Seconds until windows are exact | Checks |
|--:|---|---|---|---|
| 5 | 41d51704 | 20 CPUs, shared with compilers | Void. The cell never filled, and a seal took up to 8 s to draft | Stopped |
| 6 | 41d51704 | 20 CPUs of 32, with a few other tasks on them. Builds shared the disk | Failover 15.0; a follower's outage 7.0; an empty folder 11.2, for 70 s of history | Passed. All 1,201,993 batch tasks succeeded once |
| 7 | 1084146c | The same | Failover 15.1; **`starve`: not within 90** | **Failed.** Some batch writes were also refused, with 4,096 waiting |
| 8 | 1084146c, with **20,000 hosts** and `--batch-rate 8000` | 26 CPUs shared with other work, at a load of 25 to 42 | Failover 2.1; outage 3.7; an empty folder 11.8, for 62 s of history; `starve` 23.7 | Passed. All 1,044,273 batch tasks succeeded once |

After run 7's `starve` every host was fresh in 5.5 s, and a service was admitted in 16 s. But seals of 90 to 100 MB then took up to 29 s to commit, while the inbox stayed full.
That was not traced. The three servers wrote to one busy disk, which may be the cause.

Run 5 showed a flaw that the old loop had too. The time for counting ran from when a seal was due, so a seal that took 2 s to draft left none.
Since 1084146c a backlog gets as long as the last draft took. It made no difference to the failover.

## The question for separate machines

Does a cell of 50,000 hosts keep every window exact, and its servers' memory and disk flat, through an hour of deploys and five faults?
And how long do admissions, a change of endpoints and the move from a paused relay take?

One machine cannot say. Synthetic relays cannot be killed or paused, and send one merged bundle for 8,500 hosts. Hosts with connections and their relays need about 25 cores more.
The smallest layout that has been steady is [the last hour's](an-hour-at-fifty-thousand.md), of 136 cores. It is needed for about 75 minutes.

## The answer

A release build of 1084146c ran `lab scale load --hosts 50000 --batch-rate 20000 --rate 20 --seconds 3600 --deploys --ended-jobs 250000` on that layout of AMD EPYC virtual machines, 2 ms apart.
**It failed before its first fault, and was ended after three minutes of load.** The machines were held for 22 core-hours. No window was found wrong, but the final checks did not run.

| Seconds of load | A seal: MB; seconds to draft | Inbox, MB | Oldest inexact second, s ago | Age p99, s | Batch tasks queued | The leader, GiB |
|--:|---|--:|--:|--:|--:|--:|
| 5 | 15; 1 | 19 | 0 | 2.2 | 28,000 | 4.8 |
| 17 | 23; 2 | 0 | 9 | **6.2** | 119,000 | 5.1 |
| 35 | 69; 2 | 258 | 26 | 2.8 | 163,000 | 5.2 |
| 70 | 105; 2 | 185 | 63 | 2.7 | 452,000 | 5.7 |
| 190 | 272; 4 | 87 | 184 | 2.9 | 1,257,000 | 7.1 |

About 12,800 batch tasks ended a second. Admission's median was 30 to 84 ms. No change of endpoints was timed, and no relay was paused.
**This is worse than [the earlier history](an-hour-at-fifty-thousand.md),** which held the same load on the same layout for 20 minutes, until a server restarted. The machines were not the same ones.

## The limit

1. **The leader's machine was full.** It was 5 to 13% idle. The server took 5.7 to 6.5 cores, and the network's tunnel and the kernel most of the rest. Other tenants took at most 6%.
   In 8 s of `perf`, the threads of the history and the fleet's scans had 36% of the server's time, the API and the planner 29%, the relays' links 18% and Raft 13%.
2. **One thread drafts each seal, and nothing is counted meanwhile.** Most drafts took 0.55 to 1 s in run 6, and 1 to 2 s here even before the batch work.
   A seal walks the lives of every host whose last second has yet to be counted. At this size that seems to be most hosts at every seal: `Ledger::is_measured`, which only that walk calls there, took 0.23 cores in run 6.
3. **Falling behind makes seals dearer.** Digests came late 15 s into the batch work, while the inbox was nearly empty, and relays had hosts put their sketches off.
   Each second that a host owes is a debt in the books, and every seal writes the books whole. They grew to 239 MB, and a seal then took 7 to 8 s to draft and commit.
   A seal holds at most 200,000 cells, and the backlog never shrank.

**Wrong guess: that the benchmark's seal of 122 ms was the real one.** Its hosts are never late, and its lives are not read from a ledger.
**Wrong guess: that a pass with synthetic relays would carry over.** That leader could take more than 8 CPUs, and had no tunnel, and six sources of bundles where the real cell has 24 relays under three.

Next, in this order. [The first has since been done](books-in-pages.md).

1. Write only the changes to the books, and the whole of them rarely. Then a seal's cost no longer grows with what hosts owe.
2. Seal after a large cell's deltas have arrived, and not 0.6 s into the second. Most of the walk then goes.
3. Encode a seal beside the counting, and not in its place.

## The question at 20,000 hosts

The manual tells users to keep a cell to 20,000 hosts, on the strength of the test with synthetic relays. The run above shows that such a pass does not carry over to a whole cell.
Does a whole cell of 20,000 hosts hold for an hour, with deploys and five faults? That takes the same servers, three top relays of 2 cores, five machines of hosts and one for the clients: 74 cores.

A release build of 0e85f8cb ran `lab scale load --hosts 20000 --batch-rate 8000 --rate 20 --seconds 3600 --deploys --ended-jobs 250000`, for about 80 core-hours. **It failed `windows_short_at_the_end`.**
[The manual](../docs/performance.md#20000-hosts) has its figures.

| Second | Event | The oldest inexact second was at most this old; 5 to 11 s is normal |
|--:|---|--:|
| 240 | 29% stolen from a machine of hosts | 28 s |
| 620 | A relay is killed | Normal |
| 1,222 | The leader is killed | 22 s |
| 1,600 | 47% stolen from a machine of hosts | 54 s |
| 1,820 | A top relay is killed | Normal |
| 2,050 | 49% stolen from a machine of hosts | 109 s |
| 2,420 | A relay is paused. The p99 age stayed under 2.5 s | Normal |
| 2,600 | 30% stolen from a machine of hosts | 22 s |
| 2,755 | Not looked into | 22 s |
| 2,850 to the end | 50 to 63% stolen from a machine of hosts | Never exact again |
| 3,023 | The leader is killed, during that | |

In the last spell the starved machine was 6 to 14% idle, and every host that the server we read called silent was on it. The leader's machine was 28% idle, and the batch queue stayed short.
So the limit was most likely that machine, and not the leader. The run cannot show whether the history would have caught up afterwards. It did after each earlier spell.

Five more findings said that a window had too many requests. The check had compared a rolled-up minute, at a coverage of 0.77, with one second's requests. It does not expect to be still waiting when seconds are rolled up.
The machines were given back before the last checks of single tasks had ended, so "none failed" rests on the cluster's own counters.

The history's folders stayed at 2.2 to 2.7 GiB from minute 20, of 3 allowed. The second leader's memory rose from 2.7 to 3.2 GiB in its 30 minutes, so flat memory is not shown.

## The three delays

| Delay | Change | Measured |
|---|---|---|
| A user's change queued behind routine steps | Changed services, and those that lack replicas, have a queue of their own. The second kind is in it so that scarce room still goes in order | No |
| Hosts stayed with a paused relay while all were busy | A host keeps the spare that has answered, and dials no more until the silence has lasted 3 s | No. In a busy cell the age must still pass 3 s |
| Admission waits for one entry in flight | None | |
