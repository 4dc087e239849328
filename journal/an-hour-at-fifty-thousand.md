# An hour at 50,000 hosts

**Questions.** [The earlier runs](fifty-thousand-hosts.md) at this size lasted a few minutes each.

1. Do the soak's checks hold for an hour with deploys and faults, and is every node's memory bounded ([K32](bugs/K32.md))?
2. What are admission's p99, the batch rate and the time for a change of endpoints, now that the reconciler visits a changed service first?

One machine cannot say. 50,000 hosts filled 32 cores without reaching steady load, and the hosts and their relays alone need about 25.
Eight machines of hosts proved too few, so the runs use the smallest layout that has been steady: three servers of 8 cores, three top relays of 4,
twelve machines of 8 for the hosts and their relays, and one of 4 for the clients. That is 136 cores, for a short run and then the hour.

## Short runs

All runs used a release build of fd37d92c, with the load's flags from 5d43452b. Other tenants took up to 3.6 of a follower's 8 cores. Each row is one run of `lab scale load`, with no deploys.

| Run | Offered each second: batch tasks; admissions | Admission p50; p99, ms | Batch starts a second | 16 changes of endpoints: median; slowest | Checks |
|---|---|---|---|---|---|
| A, 100 s | 0; 500 | 20; 67 | | 0.41; 2.0 s | Passed |
| B, 80 s, the same cell | 20,000; 20 | 18; 69 | All that were offered | 6.6; 16 s | Passed |
| C, 120 s, the same cell | See below | | | | **Failed** |
| D, 80 s, a new cell | 20,000; 500 | 25; 124 | 17,500, with 76,000 queued at the end | 9.1; 21 s | Passed |

In run C every lower relay was down for 60 s. Every host was fresh within 12 s of their return, and as many replicas ran as before. For over 20 s no sampled latency query was answered.
The windows were not exact after 49 s, when the load gave up, and 93% of those that it read after the return were short. It was ended before its last checks.

**A mistake.** Run C was meant to have the full load. But a second `load` on one cell gives its batch jobs the names of the first, so nothing started for 80 s. Run D replaced it.

**Visiting a changed service first** took the slowest change of endpoints from 21 s to 2.0 s when no batch work ran. With batch work the delay is still there, and the changes arrive two to four at a time.
Its cause was not traced, so nothing was changed. The better admission and batch figures have no measured cause: many commits lie between the builds, and the machines were not the same ones.

## The hour

A new cell got 250,000 ended jobs, and then 20,000 batch tasks and 20 admissions a second, with deploys. **It failed, and memory is not bounded.** Each fault lasted 10 s.
Memory and the file are medians over the five minutes. Server 1 was never killed, and its `--history-size` was 3,072 MiB.

| From minute | Event | Servers 0, 1 and 2, MiB | Server 1's history, MiB | Windows read: exact; short |
|--:|---|---|--:|---|
| 5 | | 5,997; 4,105; 4,096 | 2,272 | 35,094; 21 |
| 10 | A relay is killed | 5,898; 4,013; 4,020 | 3,162 | 33,005; 266 |
| 15 | | 5,842; 4,019; 4,029 | 3,164 | 34,795; 0 |
| 20 | The leader, server 0, is killed. Server 2 leads | 4,670; 4,044; 5,735 | 3,164 | 104,248; 0 |
| 25 | | 5,568; 4,148; 6,191 | 3,168 | 91,612; 8 |
| 30 | A top relay is killed | 6,269; 4,434; 6,532 | 3,264 | 66,699; 255 |
| 35 | | 7,791; 6,670; 8,834 | 3,840 | 26,151; 266 |
| 40 | A relay is paused | 8,051; 7,236; 9,402 | 4,608 | 22,047; 384 |
| 45 | | 9,003; 7,880; 10,180 | 4,864 | 506; 5,971 |
| 50 | Server 2 is killed. Server 1 leads | 9,811; 10,486; 7,302 | 6,400 | 0; 354 |
| 55 | | 10,622; 11,996; 9,268 | 6,523 | 0; 767 |

A refused query counts as neither exact nor short, and the load rereads seconds until all servers have them.

**The last minutes are not a fair test.** In minute 53 two machines with 8,334 hosts were lost, for a reason that is not known; two like them then used 6.5 of their 32 GiB.
The servers' disks of 8 GiB were also nearly full, and the lead changed back and forth. Admissions then paused for up to 12 s, and one change of endpoints took 71 s.

| Check | Result |
|---|---|
| Every batch task succeeds once. No write fails or is applied twice, no placement is stale and no budget exceeded | Held. Between 19,400 and 21,000 tasks ended each second until minute 50 |
| Windows are exact at the end | **Failed,** from just before minute 30 on |
| Memory is flat | **Failed** on all three servers, in 4 of the top relays' 5 judged periods, and in 13 of the lower relays' 26, which gained at most 24 MiB |
| The history's file keeps to its size | **Failed.** The rest of a server's disk was flat until minute 50, and then rose by 7% |
| No window is wrong | **Unknown.** The check fired, and logs only five examples. All five were one minute that had been rolled up, with a coverage of 0.5, which the check wrongly compared with one second's count |
| Untouched services keep their replicas | Failed, as it must once hosts are lost |
| Redeployed services have all their replicas | Not reached: the run was ended before this check and its totals |

Age's p99 was 1.9 to 2.1 s in a typical 6 s. Until minute 50 its worst was 2.9 s, but for the paused relay, when it reached 9.8 s. Why those hosts did not move was not traced.
`perf` ran on two servers for 4 s in minute 27.

**Wrong guess:** that a restarted server only needs more than the 80 s that it had been given. Server 0 copied a peer's history six times, about 135 s apart, and fell behind again after each.
A top relay meanwhile dropped 3,000 messages a second. From minute 34 the copies failed, 220 times in all, and those that were read ended with the peer hanging up.
The refusals said that the disk was full or stalled when it was half empty: that message is given for any wait of over 2 s.

## The next bottleneck

1. **The history's one lock,** as [measured at 20,000 hosts](catching-up.md). It allows little more than the hosts' own rate, so any backlog stays. Shard the history by service.
2. **What a server keeps while hosts owe seconds** is exempt from `--history-size`. That is the likely cause of the growth, though live bytes were not counted. It needs a limit in bytes.
3. **A change of endpoints** took up to 21 s in the short runs with batch work, but under 3 s in the soak. In the one change that was traced there, the stop took 0.24 s and the publishing 0.57 s.
4. **Admission** has a median of 11 to 20 ms even at 20 a second, so its p99 cannot be under 20 ms on these machines.

## The summary that the manual gave

These are of fd37d92c, on 19 AMD EPYC virtual machines 2 ms apart. All 72 million batch tasks of the hour succeeded once.

| | Goal | Measured |
|---|---|---|
| An hour's soak with deploys and five faults | Passes its checks | **Failed.** The latency history fell behind when a server restarted, and never caught up |
| Measurement age, p99 | Under 2.5 s through the loss of relays and the leader | 1.9 s, and at most 2.4 s in the 40 s after a relay, a top relay or the leader was killed. **9.8 s when a relay was paused for 10 s** |
| From the leader's death to the next admission | Under 2 s | 0.7 s, both times |
| Admission at 500 a second: p50; p99 | p99 under 20 ms | **20; 67 ms,** or **25; 124 ms** beside the batch work |
| Batch starts a second | 20,000 | 20,000 beside 20 admissions a second. **17,500** beside 500 |
| From lowering a service's replicas until its 4,352 callers know: p50; p99 | p99 under 0.5 s | **0.4; 2.0 s** beside 500 admissions a second, or **9; 20 s** with the batch work too. In the soak's first 50 minutes each change took 0.3 to 2.8 s |
| The leader | Under 8 cores and 16 GiB, and flat for an hour | 4.8 cores and 5.8 GiB until the restart. Then **it grew,** to a peak of 6.9 cores and 14.2 GiB |
| A follower, before that | | 3 cores and 4 GiB |
| A top relay with 16,700 hosts; a lower relay with 2,100 | | 0.7-0.9 cores and 310 MiB; 0.5-0.8 cores and 220 MiB |
| Admitting and starting all 750,000 replicas | | 61-70 s |
| All hosts connect at once, after a minute without relays | Whole within 60 s | Every host was fresh within 12 s. **The latency windows were still short** when the check ended, after 49 s |
| Servers and relays get a tenth of their CPU for a minute | Whole within 60 s | Not run on this build. **It fails at 20,000 hosts** |
