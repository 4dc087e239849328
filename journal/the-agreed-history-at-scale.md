# The agreed history at 50,000 hosts

**Result.** [The agreed history](agreed-history.md) carries a steady cell of 50,000 hosts, and a follower that was down catches up. **After a failover the windows were not exact within 90 s.**
So the hour on separate machines was not run.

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

## Why the failover does not heal

This is not traced. For all 90 s the hosts' CPU swung between 0.7 and 1.5 cores in each process, and the history grew by 8 MB a second, twice its steady rate. The likely cause:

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

41d51704 has the same three changes, with tests. In one run on 20 CPUs the one-machine test passed all of its checks. Windows were exact 15.0 s after the killed leader's return, 7.0 s after a follower's, and 11.2 s after one with an empty folder.

## The question for separate machines

Does a cell of 50,000 hosts keep every window exact, and its servers' memory and disk flat, through an hour of deploys and five faults?
And how long do admissions, a change of endpoints and the move from a paused relay take?

One machine cannot say. Synthetic relays cannot be killed or paused, and send one merged bundle for 8,500 hosts. Hosts with connections and their relays need about 25 cores more.
The smallest layout that has been steady is [the last hour's](an-hour-at-fifty-thousand.md), of 136 cores. It is needed for about 75 minutes.

## The three delays

| Delay | Change | Measured |
|---|---|---|
| A user's change queued behind routine steps | Changed services, and those that lack replicas, have a queue of their own. The second kind is in it so that scarce room still goes in order | No |
| Hosts stayed with a paused relay while all were busy | A host keeps the spare that has answered, and dials no more until the silence has lasted 3 s | No. In a busy cell the age must still pass 3 s |
| Admission waits for one entry in flight | None | |
