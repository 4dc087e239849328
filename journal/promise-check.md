# The promise check

## Problem

The tests and the simulator were written with the code, so they share its assumptions, and the simulator models Raft, the
kernel and the agent's loop. We wanted a check that shares nothing. `lab/chaos` was written from the documents and the OpenAPI
file, without reading any crate under `core/` or `node/`. It believes an HTTP answer only as a claim, to be compared with
other answers, with `/proc` and with what the run itself did to the cluster.

## Choices

**A history file between the parts.** The recorder, the kernel witnesses and the fault injector only write records, and the
checker only reads them. So the same recorder runs against separate machines, the checker is tested on made-up histories, and
a failure can be judged again after the checker changes. That mattered at once: the first full run was recorded while the
checker was still being written.

**Unique job names, and no unknown outcomes.** Every submission has its own name, so any later sighting of a refused one is
proof. A write with an unknown outcome is repeated under its key until it has one, which leaves the search no open operations.

**Freshness by our own knowledge.** A stated age proves nothing. But whatever a host measured, it measured before we
silenced it, so the stated age must be at least the silence. A second class of client asks for one millicore, because a silent
host frees nothing and soon has no room for the contenders, whose refusals would then hide a stale grant.

**Throttling by CPU time against the run's best.** Comparing with the second before a breach fails falsely on a busy machine,
where an idle-priority hog may get nothing. Against the best two seconds, starvation can only make a breach pass unexamined,
so the report counts the breaches that met a hog at full speed.

**Power loss by shutting ext4 down.** `kill -9` keeps the page cache. Each server gets a file system on a loop device, and
`EXT4_IOC_SHUTDOWN` without a log flush drops what was not synced.

## The linearizability search

| Model | On a 515 s history with 65,000 operations |
|---|---|
| One object per host: free CPU and the set of live jobs. Writes narrowed to when their log index can have been committed | Two of two contested hosts ran into the 60 s limit, both just after a failover |
| One object per job, and one per host on which steps that name a log position take turns by it | Done in about a second where the history is sound |

After a failover some 60 requests end within 50 ms. Most commute, so one wrong early choice makes the search try their subsets
before it goes back. Fixing the order by the log leaves only the refusals to place. It cannot hide a violation, since an order
that is found still respects real time and the model. It could fail a history that is linearizable in some order other than
the log's, which would be a bug too.

porcupine-rs 0.3 reported those two time-outs as `Illegal`. We looked for a false refusal by hand, and found none, before
noticing that the check had taken exactly twice its limit. The report now says only that no order was found.

## Planted bugs

The patches were applied unread.

| Bug | First attempt | What it took |
|---|---|---|
| Budget checked only in the planner | Caught: a host at 116.6% | |
| Restart gate off | Caught: over 300 violations of durability | |
| Acknowledgement before fsync | Caught, by one lost write | Eight power losses in a row broke five checks |
| Throttle needs the leader | Caught: 11.7 s late | |
| Age from the host's wall clock | **Missed** | See below |

We had guessed that a host whose clock runs ahead would look fresh for ever once it fell silent. With this bug it does not, for
its last report ages normally after it arrives. The wrong clock hides only the time in transit.
The clock faults now pause the relays with a report inside, cut the host off, and wake the relays seconds later. The bug then
shows as "placed on data said to be 898 ms old, silent for 3178 ms". It is still the weakest catch: on 7af1a0e,
two single rounds of four. We did not find out why the others missed it. With three or four rounds it was caught in two runs of two.
The other four bugs were caught again in their first runs, on 6833bb8 and on e339aa9.

## A second pass

After the floor, the span history and the servers' membership had been reworked, we listed the promises again. Four had no check.

| Promise | Check | Found |
|---|---|---|
| Counts heal after a long split | `long-split`, of 45 to 60 s, with one counted host on each side | Nothing |
| An agent's orderly stop loses no span | `rolling-restart`. Unlike a crash, a stop excuses no short window | Nothing |
| A replaced server costs no write | `server-replace` | Nothing |
| The floor fails closed | The hog must be at half 0.2 s after its agent dies, or pauses under a throttle. It had 3 s | Nothing |

A host that is cut off for a minute is given up. Its counter would be replaced beside the other one, and no second's count would be
known. A fixed port in the counter's job forbids that, where excusing those windows would have checked nothing.

We also overlapped faults on purpose, in `pile-up`. It found nothing. All three new bugs came from old faults, and two needed a
particular order: `one-way` just after `outage`, and `server-clock` twice under different leaders. So new seeds were worth more than
new faults, and more orders may hold more bugs.

We read every change to an existing test as well. One was weaker: the simulator gave a harmful task 1,100 s more to finish (6833bb8), and
that time also covered a missing leader or replica. Since 4252e35 it covers the task alone.

### The runs of the second pass

A full run has every fault but `host-busy`. Every failure was in `latency counts`; no run broke one of the five guarantees.

| Program | Runs, by seed | Result |
|---|---|---|
| Just before 92978ea | Full, without the new faults: 101, 102 | **Both failed**: a silent host was not missed |
| 92978ea | Mostly the new faults: 103, 104, 106 | Passed |
| e339aa9 | Full: 111, 112, 113 | **112 failed** by the reader's short look-back, and passed with the longer one |
| 48f246e | Full: 114, 115 | **115 failed**: half windows at full `coverage` |
| | Failovers: 117. `host-busy`: 118 | Passed |
| | Separate machines | Discarded, as told below |
| 4cc49c3 | Full: 115, 119. Separate machines | Passed |
| | Five rounds of `outage,one-way,cold-start,server-clock`, 3 servers: 120 | **Failed**: 26 s of spans lost |
| f832a8c | 120 again. Full: 122, 123 | Passed |

## A third pass

Planning had left the admission lane, and relays, names, coverage, clocks and rollouts all had new rules. We listed the promises a third time.

| Promise | Check | Found |
|---|---|---|
| A plan made outside the lane is still right at its commit | Jobs of 70 and 260 replicas, jobs that may go to any host, and two versions of one job at once. Until then every contender named its host and had at most three replicas | Nothing |
| A deploy never leaves too few replicas | The kernel's count of that job's processes | Nothing |
| "Rolled out" means ready for 2 s | A job that exits after 1 s, every second, judged by how long the kernel showed its processes | **Two bugs** |
| One process acts under a server's name | `namesake` | Nothing |
| A host outlives its trust in a relay | `relay-revoke`, `lasting-outage` | Nothing |
| Spans outlast a partition of over five minutes | `lasting-split` | Nothing |
| `coverage` never overstates | Every count is held to its coverage. Before, only a coverage of 1 was, and not around an agent's crash | Nothing |
| A small clock error moves no span | `fleet-drift` | Nothing |
| A breach that only packets show is throttled | None: the lab's service puts its delay inside the span. The run's traffic is timed, so that code meets the faults, but nothing judges it | |

The five new faults found nothing. The cheapest new client found two bugs, and the old checks found two more.

| Finding | Outcome |
|---|---|
| Hosts with a hog fell silent for up to 35 s and were given up, in three runs at once. Hosts without one stayed fresh in the same minutes, so the load of 400 did not explain it. `/proc` showed the guard's thread in `cgroup_freeze_write`, waiting for the kernel's cgroup lock | Fixed in 06cbd23: another thread waits. The freeze itself can still be late, which is now a stated limit |
| Every job that declared one millicore was marked idle, as if it had been set aside | Came with 8f96189. Fixed in cd7557a: set aside is a reservation of 0, which no job can declare. Probes of two millicores would have hidden it |
| A job that kept exiting was called rolled out, 65 times in 503 in one run. The 2 s were counted on the server, so a silent host proved readiness. The same test decides when an old replica is stopped | fd023e9 counts only until the host was last measured |
| With that fix it happened again, to three jobs just after a relay died. Our reading is that a fresh digest overtook the report of their exits. It showed once, in the test suite; three runs of ours on that code missed it | 8459452 has the digest name the report that is still owed |

### The runs of the third pass

Until the release build of 8459452, these were development builds, on 14 CPUs that builds kept at a load of 30 to 400. Few hogs ran at full speed there.

| Program | Runs, by seed | Result |
|---|---|---|
| Before 06cbd23 | The old faults and workload: 201 | **Failed**: five hosts given up. `throttling` failed too, for want of samples: the witness stalled for 9.6 s in the same minute |
| | Three new faults and two of agents: 202 | **Failed**: five hosts given up, two false rollouts |
| | The lasting faults: 203 | **Failed**: two hosts given up, 12 false rollouts, and a false alarm about counts |
| With 8f96189 | 203 again. All other faults, 5 servers: 204. A short trial | **All failed**: jobs marked idle; 27, 65 and 1 false rollouts |
| With the first three fixes | 202 again. 14 faults: 205. Relays' faults: 206 | Passed |
| | The suite's short run | **Failed**: three false rollouts |
| 8459452 | Seven faults: 207. Ten rounds of `relay-kill`: 208 | Passed |
| 8459452, release build | Full, 3 and 5 servers: 301, 302 | Passed |
| | Ten machines: 303 | **Failed** `latency counts`, as told below |
| 8459452 with a planted bug | Budget only in the planner: 311. Age from the wall clock: 312 | Both caught. The other three were not planted again |
| 363c5c9, release build | 36 faults, all but `host-busy` and the two lasting ones, with 3 and 5 servers: 401, 402 | Passed |

### Coverage after a copy

On ten machines, all servers lost power, and a counted host was paused as they came back. One server copied a peer's history 5 s later.
It then gave four windows with 500 of 1,000 spans at a coverage of 1, in two answers, until the host woke 2.5 s later. The other two said 0.5.

We traced it by reading, and no fault run has reproduced it. `History::handle_ledger` remembers only those of the ledger's tasks that the server's
own rosters do not list. `finish_refill` replaced the rosters with the peer's and kept only that remainder. This server had started 0.1 s before
the others, so it may alone have heard the host. After the copy, nothing expected the host in the seconds that were not yet settled.

363c5c9 carries over the hosts on which the replaced rosters listed more than the peer's. That can only lower coverage, and only until the
seconds around the copy are settled. The regression test is `a_silent_host_is_still_missed_after_a_copy_from_a_peer_that_never_heard_it`.

`cold-start` is this very fault, and none of this pass's five runs of it on one machine showed it before the fix. So runs 401 and 402 show
that the fix broke nothing they check, and the evidence that it works is the test. The ten-machine run was not repeated.

## A fourth pass

Hosts had begun to vouch for late seconds, the feed had new rules for an overload, and the log had become a ring.

| Promise | Check | Found |
|---|---|---|
| `coverage` shows spans that an SDK dropped | A second counter, with a bounded queue. The first never drops one, so no wrong vouch could have shown | **One bug** |
| Coverage comes back after a brief pause | Each such window must be read at a coverage of 1 | Nothing |
| Writes survive snapshots and the reuse of the log's room | `log-wrap` | Nothing |
| Counts heal after slow receipts | `relays-crawl`. It starves relays of time, and is no overload by volume | Nothing |
| A limit that the kernel refuses is set later | None here. The floor's tests cover it | |

Only 9 to 19 breaches in a run used to meet a hog at full speed. With the servers, relays and clients kept off the hogs' CPUs, 75 and 98 did.

[The results](measurements-of-0.1.0.md#fault-runs) have the four runs of 5870183. Of four trials before them, two passed and two stopped on our own mistakes:
a clash of flags, and bulky writes sent one at a time. The report's count of short lossy windows includes those that a split hid until
the reader had moved on. In the two full runs, 35 and 42 were short by dropped spans.

Searching the logs showed what no check looks for: on 5870183, four leaders that were stopped with SIGTERM logged a panic after they had handed over.
A planning lane had polled a timer after its runtime shut down. 5bd62a3 stops the lanes first.

### The second in which an agent wakes

Both full runs passed, and the fourth run failed. An agent was paused for 2.3 s and woke 0.108 s into a second. The counter's queue was full, and its
spans of that second start at 0.1 s, so it dropped six. The two windows before said 0.5, and this one said 1.

We traced it by reading. The host doubted a task until one second after its exporter was heard again, but closes a window 1.25 s after its start. So a second
in whose first quarter the agent woke was closed as timely, and the rule on full queues was skipped. The counter sends nothing in a second's
first tenth, which is partly why the other pauses missed it.

12d74b6 keeps the doubt for 1.35 s, until that second has closed. The regression test is `the_second_in_which_the_agent_wakes_is_still_in_doubt_when_it_closes`.

### After the fixes

Two runs of e633cae, each made once, passed all ten checks. No node logged a panic.

| Seed | Servers | Faults |
|---|---|---|
| 522 | 5 | The failed command, unchanged |
| 601 | 3 | `leader-kill,leader-vanish,leader-pause,leader-stutter,leader-flap,minority-down,majority-down,minority-partition,split,partial-partition,power-loss-one,power-loss-all,cold-start,outage,old-disk,empty-disk,server-replace,rolling-restart,pile-up,relay-kill,relay-pause,relays-down,agent-kill,agent-pause,agent-stutter,hosts-lost,host-clock` |

They show that the fixes broke nothing they check, and little more:

- Twice in 522, agents woke in a second's first quarter after spans of it were dropped, and neither window was vouched for. But both were in `agent-stutter`, where
  5870183 got such windows right too. Its failure came in `pile-up`, and that timing did not recur. So the evidence for 12d74b6 is its test.
- Only three servers were stopped with SIGTERM, and 5bd62a3 has no test. By our reading, a lane that is in mid-plan at the stop can still reach a timer in the
  moment before the process ends. Each of the three also logged one or two `ERROR` lines from openraft as it stopped.
- No check judges the second look at a first verdict (7d097de). `throttling` shows only that the guarantee holds beside it.

## False alarms

- The lab's service timed a breach by its wall clock, so a clock step ended the breach early and the hog was rightly let go.
  The recorder now ends each breach itself.
- A run that got stuck skipped the last reading of the events, so its last writes looked lost. Read `recovery` first.
- On separate machines, an old data folder was copied back without a sync, and the next power loss took the server's certificate.
- The reader looked back 30 s. When all servers died some time after a 55 s split, its first 30 windows had never been read whole, and
  the check failed. The reader now looks back 90 s, and the same seed passed on the same program.
- The first `lasting-split` was followed at once by an outage, and the last answers were read 26 s after that. Minutes of backlog
  were still arriving, at the documented rate. The run now waits for it (25fa591), and the same seed had all 542 windows exact.
- On separate machines, our restart script took a zombie for a live server. The cluster was down for most of that run, which we
  discarded unjudged.

## What the first two passes found

| Finding | Outcome |
|---|---|
| On a host whose CPU was full, starting batch tasks stalled the whole agent: once for 55 s, so a sound host was given up and its guaranteed task replaced. It showed by accident, because the machine was busy compiling | Fixed in 0e16853: a task took the kernel's cgroup lock at idle priority. With 3,000 tasks starting beside a reserved job that fills the core, the measurement age went from 14.8 s to 1.3 s at worst. The `host-busy` fault was added |
| Just after an agent restarts, a window can show full `coverage` while an adopted task's exporter is still backing off. The spans arrive later | Fixed: after a restart or pause, a task counts as covered only once its first export has come |
| After all servers restarted, a host that paused for 7 s was given up and its task replaced. Two schedules overlapped by chance on separate machines, and its age showed as the server's uptime | Fixed in cd853bd. The `cold-start` fault failed on the old code in its first run |
| After an agent woke from a pause, all batch work on its host could stay frozen for good. It failed three full runs | Fixed in 7af1a0e. The `agent-stutter` fault failed on the old code in its first run |
| Twice, a refusal for want of room was untrue at its place in the log. In the case that we traced, it was drafted just before a release was applied. No client saw the state in between, so a free search would have passed it | Fixed in 935792a |
| One `host-busy` run stopped every `fork` on the machine for three minutes. Hosts fell silent, and a throttle was missed | Eased in 935792a, then [reproduced, and ended on cgroup v2](joining-cgroups.md) |
| An agent that was paused during a breach let its hog go from 0.65 to 1.71 of 1.81 cores for 2.1 s, until the keeper took over | [Fixed](floor-without-an-agent.md) in 578ca85 |
| After a `split`, the majority's servers lacked one host's spans of those 10 s for good, while the minority's had them. Seen in one run | Fixed in 09d5ed0: [hosts keep their spans until every server has them](counting-once.md#splits-that-no-copy-can-mend) |
| Once, with the leader cut off one way, 8 spans that ended 100 to 113 ms into a second were counted in the second before. The total was right | Fixed in c48c5a8 and 09d5ed0: [a delay was taken for a clock that is behind](fleet-time.md) |
| After all servers restarted, a host that had not yet reported was not missed: half the spans, at full `coverage`, for 8 s. It failed two full runs of two | Fixed in e339aa9: the ledger says which hosts to expect |
| After a 23 s outage, a server that was cut off while it caught up gave nine half windows at full `coverage`, in one answer. It showed in one full run of the next six | Fixed in 4cc49c3. Beacons had waited in a relay through the outage, and set the new servers' time back by its length |
| One server's clock ran ahead and was set right, and 45 s later another's ran ahead. 26 s of spans were missing for good, at a `coverage` of 0 | Fixed in f832a8c. Hosts remembered each server's highest offset, so two of three seemed ahead and the median moved |

No run of the unpatched product lost an acknowledged write, double-booked a host or placed on stale data. We had expected the
bugs to be in consensus, and spent most of the faults there. Nearly all were on the host or in the handover between two parts,
and several showed only because faults overlapped by accident.

We also misread the permanent freeze at first. The first full run ended with 622 tasks stuck, which we put down to the agent's
stall in the same run. Only a quiet machine, where nothing else could be starving them, made us look at `cgroup.freeze`.

## A fifth pass

The product had gained volumes, records of finished jobs, rules for a full disk, one figure for each request, a history on disk and
withdrawn endpoints. For this pass we read the product only to trace what a run had found.

| Promise | Check | Why so |
|---|---|---|
| A volume keeps every acknowledged write | One client increments one key of Redis, and the sums must rise | A lost write makes a sum repeat, even beside writes with no answer. No search is needed |
| Its replica never runs twice, and stays | The kernel's view of every host | Its port is not fixed and its later versions require no host, or those would keep the promise for the product |
| A full disk wedges nothing | The fault waits for an exit and a restart while the disk stays full. Jobs with no retries write a file | A disk that is freed first would hide a late notice |
| A paced job is halved | Bytes are counted where they arrive | Its CPU time is too small to judge, and the network was not judged at all |
| A finished job keeps its record | Each is read and applied again at the end | Only a run of over ten minutes reaches the record alone |
| The figure is what the client felt | Two services' windows against their clients' seconds | Single windows get slack for requests that cross a second's edge; sums do not |
| History survives all servers | `latency counts` no longer excuses their death | |
| A cut-off host loses its endpoints | Lists are judged while one host alone is cut off | The documents promise less for any other silence |

The store has a host of its own. A power loss of one of the four would have needed excuses in every older check.

Each new check fails on a doctored history in the crate's tests. `volumes` also failed for real: with `appendfsync always` taken from the
store's command, three power losses of three lost 3 to 63 acknowledged writes. So the fault does drop what was not synced.

### What it found

| Finding | Cause |
|---|---|
| A job that kept exiting was called rolled out. It had been seen once, unexplained | A fresh digest with no exit in it counted as proof. But the guard makes digests, exits come through the keeper, and a host was `blocked` only after 4 s. The new `keeper-stutter` gave 11 in 36 s, and a load of 90 gave them with no such fault. Fixed in b64f502 |
| An agent that restarted on a full disk was shown as not `blocked` for 4 s | It declared itself at work as it started. Fixed in b64f502 |
| After an outage of all servers and a power loss, one gave 24 half windows at a coverage of 1 | By our reading, a task's start was dated by a clock that stands still while no server runs. Only a job that began just before the outage had nothing else to speak for it. Fixed in b64f502; the one failure needed a timing that a seed does not repeat |
| After an agent's restart, a window had 374 requests where the client sent 187 | Spans that the exporter had held back were counted beside the port's count. Eased in dc9cb4a, and fixed with the next |
| After an agent's pause of 2.8 s, a window had 323 for 185 | The same, by our reading, with requests that the port had already counted. Fixed in 2ae87a4 |
| A batch task that failed on a full disk while its agent was down used up its attempt | By our reading, the keeper told what it had written only once, to the dead agent. Fixed in 2ae87a4 |
| With its agent pausing again and again, a paced job kept 56% of its rate in a breach | A second's backlog passed at each change between agent and keeper. 861e804 had the one that takes over wait, but the lumps still came within 0.2 s of the agent's waking and 0.8 s of its pausing, and the job kept 63 and 66%. 7615843 ends a brief thaw in the handover, and the seed that had failed twice then kept 28% at most |
| An agent that restarted on a full disk exited, since it could not rewrite its set-up | 9f9f195 skips an unchanged set-up; no run has tried it. The host had lost power earlier. Our guess is that this left the spare file, which is not synced, without its blocks. Other spare files would share that |
| An agent lost its keeper 18 s into `keeper-stutter` | **Not traced.** The keeper's own log was not kept. An earlier run of this fault stopped with the same error, but no agent logged a lost keeper there |

### The runs of the fifth pass

Development builds, several at once, at a load of 15 to 100. Trials that stopped on our own mistakes are left out.

| Program | Runs, by seed | Result |
|---|---|---|
| 9d4f92a | 21, 31, the suite's short run, and 22 with the lasting faults | **All failed**: false rollouts in three, overstated coverage in 22, and the machine's stall in 22 and 31 |
| 2deb6ce | 41, 42, 43 | **All failed**: false rollouts, the double count in 43, and one failed request of 232,093 in 41, which we did not trace |
| b64f502 | The short run, and `outage,cold-start` | Passed |
| f86fe18 | 22, 51, 52, with 32 kinds of fault | Passed |
| | 11: `keeper-stutter,full-disk-pile-up`, twice | No false rollout. **Failed**: two attempts used up |
| 6be118b | 43, 61: agents' faults | **Both failed**: the double count after a pause |
| b95b91d | All faults but `host-busy`: 71, 72, 73 | **72 failed** `paced jobs`, in one breach of 29 |
| 66ce5ec | 72 again, and 74 with five rounds of `agent-stutter` | **Both failed** `paced jobs`, in one breach each |
| 7dbf979 | 81: 13 faults, with the lasting ones | Passed |
| | 82: the other 37 | **Failed** at the 23rd, by the agent's exit |
| With 7615843 and e18e5a8 | 72 again. 83: the 14 faults that 82 never reached | Passed |
| | 74: `agent-stutter`, `keeper-stutter` and `agent-kill` | **Stopped** in its first fault, by the lost keeper |

### Our own mistakes

- The depot's made-up boot id spread to every host through a shared mount, so their keepers could not be removed.
- After a power loss, servers sometimes got only I/O errors. A task that is ending holds its copy of a mount a moment longer, and `mount`
  then reuses the file system that was shut down. The run now waits until the loop device is free.
- The whole machine stalled for about 3 s, as the witnesses of three runs at once showed. Two of them failed `guaranteed tasks`, with
  requests that timed out in those seconds, and one `throttling`, for want of samples. We did not find what stalled it, and changed no check.

## A sixth pass

We listed the promises once more. Volumes, full disks, paced senders and finished jobs' records had their checks. These had none.

| Promise | Check | Why so |
|---|---|---|
| Never `holding` through a breach, or with a replica unheard | `promise states` | A service that is slowed every 22 s might never be `holding`, and pass for nothing. So each hog has two, which take turns, and the report counts the breaches that began in that state: about three in four |
| A breach that only packets show is throttled | The second service has no spans | Its windows are compared with its client's too |
| A paced writer is halved | The kernel's count of its bytes | On a disk of its own, or it would sync the machine's |
| A kill inside a pipeline fails its task | A quarter of the half-failing jobs | The shell exits with 0 |
| History is kept, and coverage returns to 1 | `history` | Only the counter had been held to that, and only to its count |
| `report` is true | `reports` | `/latency` asks the peers, and so hides what one server lacks. A report does not |
| Wide windows never overstate coverage | Steps of 5 and 60 s | The first such bug was in a 5 s window |
| Memory is never overbooked | Hoarders | Only CPU had been contested |
| Faults may overlap; a keeper may die | `storm`, `keeper-kill` | `pile-up` has one fixed order |

Each new check fails on a doctored history. We also put five bugs into one build, for one run (seed 1004).

| Bug | Caught by |
|---|---|
| Every promise with a replica is `holding` | `promise states`, for breaches and for silences |
| A host throttles only on the leader's order | `paced jobs`, for senders and writers. **Not by `throttling`**: a busy machine had starved the hogs |
| Kills for memory are ignored | `outcomes` and `durability` |
| A server starts without its checkpoint | `history` and `reports` |
| No tasks are expected in unsettled seconds | Nothing. Coverage stayed true, by our reading because the ledger's tasks are expected as well |

### What it found

Four of the first five needed overlapping faults, or one that had not been run since the code under it changed.

| Finding | Cause | Outcome |
|---|---|---|
| One server's report lacked 7,000 requests and two bad windows for good | It was away as an agent died. A peer is copied only if it is far ahead or has fewer holes, and a dead agent's last seconds are neither | Fixed in 78b2f8a |
| 333 requests where the client sent 215, at an agent's orderly stop | The port went on counting after the receiver had closed, and the next agent counted those requests' spans | Fixed in 0f8bf07 |
| 24 s of one host were lost on every server | Its agent died just after a split, with half of its backlog resent. The one server that had been on its side then copied a peer's history over its own | Fixed in 6d6f081: agents write down what a server lacks |
| A paced job that arrived during a breach kept 82% of its rate | It was not metered while on trial, which lasted 4 s | Fixed in 8ff8200. Such jobs then kept at most 37% over their first 5 s |
| Under `host-busy`, crashing versions were rolled out | Every exit on the machine waited up to 6 s in `synchronize_rcu_expedited`, to free its mount namespace. By our reading, a starved best-effort task held that lock | Fixed in f6d949f: the keeper frees them. No exit then waited there. A container's inner namespace is not covered |
| After three of five servers' clocks stepped 160 s ahead for 3 s, 45 later seconds or more had exact counts at a coverage of 0.5 | By our reading, their tasks were expected twice | A stated limit |
| A paced job that had started under the floor ran at its full rate whenever its agent paused | Its free speed was not known, so the keeper cut only its running time | Fixed in 910e8fe. With real programs, from 95-98% over 10 s to 16-18% |
| Under `host-busy`, 3 and 5 requests to a service timed out, in two runs | The freezer waited up to 2.4 and 10.8 s for the cgroup lock in the same faults. By our reading the services waited for it too, for new threads | **Not fixed.** It is the stated limit on cgroup v1 |
| A busy reserved job beside a busy guaranteed one got 85% of its reservation for three minutes | Not traced | The manual had said 90% |

The lost keeper of the fifth pass did not come back: not in five rounds of its seed, not in 800 stops of one keeper under 640 launches, and not in any run below.
Its cause is unknown. Agents now log how a keeper ended, and runs keep the keepers' logs. The one failed request of seed 41 is still untraced; histories now say when and where a request failed.

### Separate machines

There were 13 VMs: five servers, two relays, four hosts, the depot and the clients. A fixed schedule of 7 minutes had seven partitions, one of them one-way, a lossy link,
and ten power losses that drop unsynced writes: of one server, of all, of the relays and of the depot. Beside it, each machine killed, stopped and paused its own node at
random, stepped its clock or filled its disk. Each machine found out for itself when it was cut off, by pinging the servers' machines, so no times had to be guessed.

### The runs before the freeze

Development builds, but for the first row. Those on one machine ran two at a time on eight CPUs, beside builds.

| Program | Runs, by seed | Result |
|---|---|---|
| 95d0519, with the old checks | All faults but `host-busy`: 81, 82 | Passed |
| 95d0519 | Six faults, with `storm`: 1001 | **Failed** `reports` |
| | Separate machines: 901 | **Failed** `reports` and `latency figures`, and `refusals` by our own mistake |
| ef74979 | Agents, keepers and storms: 1002. 16 faults: 1003 | **1003 failed** `latency counts`, `history` and `reports` |
| e4db21a | Storms and splits: 1006. 37 faults: 1007 | Passed |
| | Separate machines: 902 | **Failed** `paced jobs` |
| | `host-busy`, on a VM: 1005, 1008 | **Both failed** `deploys` |
| bcd268a | 1003 again. 1009, 1010 | Passed |
| | Separate machines: 903 | **Failed** `latency counts` and `history`, as told below |
| f6d949f | 1008 again. 1011, 1012 | Passed |
| 21ff670 | 13 faults: 1014. With `host-busy`, on a VM: 1013 | **1013 failed** `paced jobs`, and `guaranteed tasks` by three timeouts |
| 919291f | Ten faults: 1015 | Passed |
| 117af43 | Splits and pauses, as before the failure in 1013: 1016 | Passed |

### The runs after it

Release builds. Three fixes followed the freeze, so the check was made again on the last code.

| Runs, by seed | f18a4a8 | 44c4066 |
|---|---|---|
| 50 faults: 81, 82 | Passed | Passed |
| The same with `storm` and `keeper-kill`, on VMs of their own: 2001, 2002 | Passed | Not run |
| `host-busy`, `storm`, `agent-stutter`, `keeper-kill`: 2003 twice, then 2005 | **Both failed** `guaranteed tasks`: first by the idle mark, as told below, and then by five timeouts | Passed |
| 40 failovers: 2004, then 2006 | Passed | Passed |
| Separate machines: 904, then 905 | Passed | **Failed** `refusals` |
| The simulator, seeds 0 to 99,999 | No guarantee broken. **Three did not converge** | No guarantee broken. **Six did not converge** |

In 905 two reads at a server that was cut off ended after 2 ms with no answer, 0.6 s after it had come back from a power loss. That closes no connections, so we take them
for the client's old ones being reset. The server logged no trouble. We did not change the check or repeat the run.

The simulator's failures are all batch jobs that a host was still throttling. We did not find out whether they really did harm.

On one quiet machine, the median time from a breach to the throttle rose from about 0.25 s to 2 s between 21ff670 and the freeze; the worst stayed near 2.2 s. Our guess is
that a host now learns that freezing does not help these staged breaches, and leaves them to the floor.

### Cases and upgrades

The reproductions of lost data, wrong outcomes, wedged hosts, containers and starved jobs all gave the right result on 95d0519 and f18a4a8. On 44c4066 we ran all again but the four with PostgreSQL
and Redis. The one with two writers needed a client that retries, since a replica that stops first leaves no endpoint for a moment.

We also tried other inputs of the same kinds, as a user would. All were right on 44c4066.

| Kind | Tried |
|---|---|
| Volumes | A daemon that leaves its session and ignores SIGTERM, through scaling, a bad version, a change of class and crashes of agents; similar names; a tree 20,000 deep |
| Outcomes | Signals, timeouts that end in exit 0, kills for memory in grandchildren and in `/dev/shm`, logs of 200 tasks, four ways to fail a `ready` check |
| Full disks | Inodes, and files that are unlinked, only mapped, preallocated, deep or behind a closed folder |
| The floor | Paced UDP, short connections, IPv6, `fsync`, child processes, `mmap` and direct reads, with the agent healthy, restarted and dead: at most 43% was kept, on any build |
| Images and access | No or odd `/etc/passwd`, four spellings of `STOPSIGNAL`, a volume shared with a bare command, labels beyond a token's, a replaced and deleted secret |
| a6806c9 | Its running cluster upgraded in place, and its backup restored: every field of every job, token, secret and event. Its 19 job files, every command, flag and API field, and its client |

Once, at a load of about 60, the deep volume was still there 30 s after its removal. Alone it took under 4 s, and later runs allowed 150 s.

### Changes to the check after a failure

- In 901 our schedule logged a server as back before it listened, so its refused connections looked like wrong answers from the minority side.
- In 903 a second was read as 685 and ended as 185. It lay in the last 3 s before a crash, which the guarantee gives up. `history` now excuses those, as
  `latency counts` always did, and nothing around a stop or a pause.
- In 903 the schedule also set a majority of the servers' clocks wrong at once, by chance. That is the last finding above. It now steps only a minority.
- 2003 failed because 3ad018c marks a reserved job idle while it hogs a CPU, and the check took any such mark for a throttle. The mark lies within the committed class: such a job kept 0.97 cores
  beside a best-effort hog's 0.003. The check now allows it only on a reserved job's own group, and only if the kernel shows that job over its reservation and over 0.3 cores for the 3 s before.
