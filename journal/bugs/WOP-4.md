# WOP-4: a drain accepted a successor that failed most requests

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** At one request a second or fewer, a successor failed two in three. `drain --wait` exited with 0, and the good replica was stopped.

**Cause.** At the deadline, the verdict looked only at the misses since the last good window.

**Fix.** The leader counts a replica's requests from its first bad window until it recovers. It refuses the successor if misses recur and are convincingly more than the promise allows, unless the old replica's are too.

**Tests.** `successes_between_its_misses_do_not_prove_a_replacement_unless_the_old_one_misses_too`.

**Cost and limits.** It takes five bad windows, or 15 in a single run. A promise with several targets is judged by the most lenient.

**Rejected.** Refusing when most of five requests missed would refuse a replica that fell idle after one cold burst. The first attempt added up the digests' exact counts. It passed its test, but not the tester's script, since those counts skip a window that an idle one follows.

## Second part: a lucky run

**How it showed.** A model tester found that a successor which fails at random gets through. At one request a second, six of eight that failed 60% replaced a faultless replica, four of them after the deadline had refused them. One that failed every fifth request was accepted too.

**Cause.** Four good windows in a row both proved a replica and erased its count, and a blocked drain waited until such a run came.

**Fix.** The count lasts until a good run in which 12 requests would have missed at the counted rate: about 20 requests at 60%, and 60 at 20%. It is halved every 200 windows with requests. While it is convincing, no run of good windows proves the replica. Before the deadline, each bad window also costs eight good requests, which gives the count time to grow.
Neither holds if the old replica's count is convincing too, or if it breaks the promise and misses a quarter as often. The leader remembers that for stop-first deploys.

**Tests.** `luck::a_lucky_run_does_not_prove_a_replica_that_has_missed`, seen to fail without the fix. The two other tests in that file cover the good cases.

**Simulation.** The planner with the model of a host in `luck.rs`, 100 seeds a cell, five minutes each, at p99. A cell gives the seeds that got through and their median seconds, before → after.

| Old, new replica | Requests a second | Drain | Deploy | Stop-first deploy |
|---|---|---|---|---|
| Good, fails 60% | 0.2 | 90 → 38 | 62 → 15 | 100 → 100 |
| | 1 | 100 → 3 | 15 → 3 | 15 → 3 |
| | 5, 100 | 0 → 0 | 0 → 0 | 0 → 0 |
| Good, fails 20% | 0.2 | 100 → 96 | 99 → 89 | 100 → 100 |
| | 1 | 100 → 53 | 98 → 53 | 98 → 53 |
| | 5 | 90 → 4 | 7 → 4 | 7 → 4 |
| Good, fails for its first 3 s | 0.2 | All, 8 → 42 s | All, 11 → 42 s | All, 3 s |
| | 1 | All, 8 → 16 s | All, 8 → 16 s | All, 7 → 15 s |
| | 5, 100 | All, 8 s | All, 8 s | All, 7 s |
| Good, fails 60% for 80 s | 0.2 | All, 8 → 157 s | 62 → 15 | 100 → 100 |
| | 1 | All, 50 → 101 s | 15 → 3 | 15 → 3 |
| | 5, 100 | All, 85 s | 0 → 0 | 0 → 0 |
| Both fail none, or 0.5% | All four | All, as fast | All, as fast | All, as fast |
| Both fail 3, 8, 20 or 60% | Worst cell | All | 99 → 95 | 97 → 97 |

A canary with a `hold` fared the same before and after in every cell. None that was worse was promoted, and at one request a second or fewer none was promoted at all.

**On real processes,** at one request a second: the tester's script passes. Three successors that failed 60% at random and one that failed every fifth request were still refused after 170 s. Each of these failed its first request. One that failed only its first three got through, and so did one that recovered after 75 s, 18 s later.

**Cost.** A replica that misses after its warm-up waits longer if requests are few, up to the deadline. One whose misses were convincing and that then gets no requests holds its drain until some come.

**Limits.** A replica whose first four windows are good is proved before it has missed. That accounts for most of what is left in the table: by arithmetic, 3% at 60% and 41% at 20%, at one request a second. The rest had few misses and then a long run, or under five bad windows by the deadline.
A server that restarts forgets the count. A new leader does not know how a stop-first job's stopped replica did, and then goes by four good windows.

**Rejected.** Counting the misses of a warm-up, which the manual says do not affect rollouts.
