# The promise checker's last runs

The [promise checker](../tests/checker/README.md) had never passed a whole run. A model that had written none of the product traced the three failures of its latest record, and then ran it on new seeds.
The table and [one with five servers](#five-servers) are all of those runs, each made once. Other model testers made the last seven in the table. The others used debug builds, on six CPUs of a cgroup v1 machine whose other CPUs ran builds and fault runs.

| Seed | Program | Servers | Faults | Result |
|---|---|--:|--:|---|
| 78420 | 9fe5ae23 | 3 | 122 | **Failed** `sick_hosts`, `turns` and `coverage_returns` |
| 440427 | fd37d92c | 3 | 110 | **Failed** `batch`, `port_coverage`, `port_counts`, `restarts` and `stops` |
| 903974 | 5d43452b, with the two fixes below | 3 | 119 | Passed |
| 710737 | 411254b7 | 3 | 106 | **Failed** twice, and neither is traced. A rollback had not settled after 100 s, and one host still held its batch jobs 9 to 14 s after a breach had ended |
| 581903 | b97c7502 (0.4.0) | 3 | 112 | **Failed** `endpoints`, and the check of tokens and secrets. See [below](#the-run-on-040) |
| 730419 | c8604420 | 5 | 106 | **Failed** `port_coverage`, `budgets` and `tokens`. See [below](#three-runs-on-c8604420) |
| 264871 | c8604420 | 3 | 118 | **Failed** `endpoints` |
| 918356 | c8604420 | 3 | 118 | **Failed** `deploys` |
| 596917 | 39a60e16 (0.5.0) | 3 | 106 | **Failed** `coverage_returns` and `endpoints`. See [below](#three-runs-with-those-checks) |
| 253995 | 39a60e16 | 5 | 105 | **Failed** `live_endpoints` |
| 254534 | 39a60e16 | 3 | 116 | **Failed** six checks, and a drill crashed |

No run got a 429, so the check of those judged nothing.

## What broke

These are from the first two runs.

| Check | What it saw | Cause | Outcome |
|---|---|---|---|
| `sick_hosts` | One cut made a host sick | The product: [CK-17](bugs/CK-17.md) | Fixed in d1078707 |
| `turns` | A rollout stopped a replica while only two of three were listed | The check. The third had run throughout, and its host was heard again 60 ms before the stop, between two reads | [Replaced](restored-checks.md#the-last-reading) |
| `coverage_returns` | One second stayed below 1, with no agent away | The check. An agent was paused just after it had dated a second 12 s too early, and the manual doubts everything from the last second reported | Replaced |
| `batch` | Three tasks were stopped and ran again, with no event | The product. They were standbys that had just started when their job lost room on the host. Only the other tasks' eviction was logged | Fixed in 4f44a097 |
| `port_coverage` | One answer had 11 of 20 requests at a coverage of 1. Later ones said 0.67 | A task had started 2.1 s before its host lost power. The manual says that such a task is missed only from its third second, and the check did not know that. We did not trace why the second before it was doubted | Replaced |
| `port_counts`, `restarts`, `stops` | A new agent counted from 4 s after its start, two restarts were 3 s late, and two SIGKILLs 6 and 7 s | By our reading, the machine | Left as they are, and the run counts as failed |

The evidence for that last row is indirect. In the same seconds, agents of other hosts waited 1 to 3.5 s for a freeze or thaw, or the checker waited 3 s for killed servers to end.
During the first of those stalls no task started on any host for 8 s, and one agent took 5 s to learn of its keeper's death.
Seventeen kills of a node took over half a second in that run, against three in the run before and three in the one after.
That fits [the kernel's lock on cgroup v1](joining-cgroups.md), which all the machine's tests shared. We took no kernel stacks.

## Five servers

Run 827267 came too late for changes to the code, so its checks stand as they were. We traced it from the record and by reading, and repeated nothing.

| Check | What it saw | Cause |
|---|---|---|
| `port_coverage` | A second had 15 of 20 requests at a coverage of 1 | The product, CK-19. One host's agent had been dead in that second, and coverage said 0.67. All servers' clocks then stepped 12 s back, and another host reported the same date again. Its second report made up for the missing one. Three seconds stayed at 1 for good |
| `endpoints` | One of three endpoints was withdrawn for 1.4 s, while a relay was paused for 3 s | The product, CK-20. Three hosts stayed with the paused relay. The leader had been cut off from all relays for 5 s, so hosts had been dialling in search of it, and their pauses between dials had grown. A silent host's endpoint may be withdrawn, but the manual says that it moves within a second |
| `deploys` | A restart had one old replica left after 100 s | The check. No write was acknowledged for 42 of the last 70 s, in seven gaps. Old replicas stay for as long as such outages lasted, up to 20 s, and the longest calm was 16 s. The limit should count only time in which a rollout may go on |
| `coverage_returns` | A complete second stayed at 0.5, 13 s after an agent's restart. The check allows 12 | Not traced |

## The run on 0.4.0

Run 581903 shared its CPUs with some light scripts. Two checks failed.

| Check | What it saw | Cause |
|---|---|---|
| Tokens and secrets | A task had a later value of its secret than the check expected | The check. It gave up on the task after 60 s, and set the next value. The task started after 108 s, while over a hundred later jobs had started. That wait is not traced |
| `endpoints` | For 0.9 s, one server left out two replicas that the others listed. Before that came slow relays, a pause of that server, and full disks on all servers | Most likely the product, and not traced. A guess is that the server keeps an absence from its own pause while the hosts' reports cannot be committed. Five scripted attempts did not repeat it |

## Three runs on c8604420

All three shared their CPUs with the tester's scripts, and 730419 most of all.

| Seed | Check | What it saw | Cause |
|---|---|---|---|
| 730419 | `port_coverage` | 16 of 19 requests at a coverage of 1, around an agent's pause | The product: [WCO-10](bugs/WCO-10.md) |
| | `port_coverage` | After two steps of fleet time, a second with 14 of 20 requests kept a coverage of 1 on two servers | Not traced. It may be CK-19 |
| | `budgets` | For 0.4 s, a host of 1,024 MiB ran tasks that declared up to 1,077 | The product, WCO-9: a batch task was launched while an evicted one still held its memory |
| | `tokens` | Tasks that had waited about 100 s got a later value of their secret. With that check failing, the forgery `an_old_secret` went unnoticed | Probably [WCO-8](bugs/WCO-8.md), as in 581903 |
| 264871 | `endpoints` | A server listed one endpoint of five in its first answer after a cut, while the relays were split. It was right 0.3 s later | Not traced, and not repeated |
| 918356 | `deploys` | A restart stopped no old replica for 80 s, among many outages of about 5 s | The product, XPL-3: the waits after separate outages added up |

## Stricter checks since those runs

A model tester had proposed 15 changes to an earlier copy of the checker. Another model accepted eight, and said how the other seven should be written.

| Changes | State |
|---|---|
| 1 to 3, 8, 9, 11 and 12: labels, volumes' disks, revocation at a restore, first versions, deleted task folders, events' times and logs | The checker had its own forms of these already. Its excuse for a deleted folder is unchanged |
| 4 to 6 | Added. An enrolment has 4 s with a quorum, `turns` uses the count at the stop's entry, and no boot excuses an empty list while a listed replica lives. The earlier checks miss the three new forgeries |
| 7, 10: more time for a deploy after outages, and for a process that the witness saw late | Left out, since each would excuse more than the checker does |
| 13 | Left out. It corrects checks that the checker lacks |
| 14 | `unanswered` fails a write with no answer at 6.4 s. The late answer itself is not recorded |
| 15: 13 more checks, and 13 faults | `epochs`, `revocations`, `members`, `discovery`, `one_signal` and `backoff` are added. The faults are not, nor the checks of health, waits, shutdowns, woken servers, early reports, small changes and moves under faults |

Judged again with these additions, the three runs above lack the evidence for four of the new checks, and fail two.

| Check | What it saw | Cause |
|---|---|---|
| `unanswered` | Twelve writes, in all three runs, had no answer after 6.5 s | Probably [BRE-5](bugs/BRE-5.md), which was fixed later |
| `backoff`, in 918356 | A replica was stopped 1 s after an outage of 4.4 s | Probably [BRE-14](bugs/BRE-14.md), which was fixed later |
| `backoff`, in 264871 | Twice, replicas were stopped about 4.8 s after an outage of 6.4 s. The check wants 4.9 | Not traced. Each time, one server was cut off for 5.2 s as another restarted. The check times an outage by acknowledged writes, which may overstate it |

## Three runs with those checks

All three shared their CPUs with the tester's scripts, on a busy machine.

| Seed | Check | What it saw | Cause |
|---|---|---|---|
| 596917, 254534 | `coverage_returns` | Seconds stayed below 1 for 13 s after an agent's return | The product: FRE-1. It fits run 827267 too |
| 596917 | `endpoints` | One answer lacked a replica, after all servers had restarted behind slow relays | The check. No server had a measurement of that host, and the check read that as an age of 0 |
| 253995 | `live_endpoints` | A rebooted host's dead replica was listed for 14 s | The check. The host was the last to return from a silence of the fleet, and the manual gives it 7 s more |
| 254534 | `budgets` | 20 tasks seemed to outlive their release | The product misdated the entries: [FRE-2](bugs/FRE-2.md). No host was booked twice |
| | `endpoints` | Healthy replicas were withdrawn for 4.5 s | The product: [FRE-3](bugs/FRE-3.md) |
| | `withdrawal` | A silent host's endpoint came back | The product: [FRE-4](bugs/FRE-4.md) |
| | `live_endpoints` | Restarted servers listed a dead replica | The product: [FRE-5](bugs/FRE-5.md) |
| | `members` | It succeeded while a server was dead | The check. That server had been removed |
| | The `reused_port` drill | It crashed, so the later drills did not run | The checker. Its host refused new promises after a spike. It now asks `plan` for a host, which no run has tried |

The tester also read the seven new checks against the manual, and made five stricter. Another model read the changes, and narrowed the two excuses.

| Check | Change |
|---|---|
| `unanswered` | A slow disk excuses nothing |
| `epochs` | Each period between restores and recoveries has exactly one epoch |
| `revocations` | A write later in the revocation's own entry fails |
| `members` | It has no second of grace, and the command must succeed once. A removed server does not count |
| `backoff` | Stops that bear a token count too |
| `endpoints` | Behind slow relays, a host is silent if no server has a measurement of it, and one has those of most hosts |
| `live_endpoints` | A host that rebooted in a silence of half of the fleet has 7 s, while no server measures it |

Each of these checks has a new forgery. Judged again, the three records fail these seven checks only for FRE-3 and FRE-5. No whole run has followed.
In 254534, the forgery `a_replica_unlisted_on_a_host_that_is_heard` went unnoticed. It had picked a host whose measurements were 8 s old behind slow relays, and now avoids such times.

## A host that hears and is not heard

In run 78420 a host stayed silent for 6.9 s after its cut had ended. The run's other cuts took 0.5 to 4.3 s.

A host looks for another relay only while it gets no pulses. Both ends retransmit at doubling intervals, about 6.6 and 13.3 s into a cut.
If the cut ends just after the host's attempt and just before the relay's, pulses return and the host keeps the connection. Its own data then waits for the next attempt.

We checked this on a local cluster, by dropping packets of an agent's present connection for 8.2 s, twice for each row.

| Dropped | Afterwards |
|---|---|
| Only the agent's data | It stayed unheard for 5 s more. Its socket showed a timeout of 6.5 s |
| The relay's packets too | It had already moved, and was fresh |

Relays end such a connection with `TCP_USER_TIMEOUT`, and giving hosts the same is one line. But that option also ends a connection whose peer is only slow to read,
so all hosts of an overloaded relay might dial at once. We had no time to try that under overload, and the bug costs only time. It is a known issue, CK-18.

## Four runs on 7fcc8b21

Seeds 107912, 737417, 667740 and 481516 all failed. [Their causes](unlanded-fixes.md) are partly inferred.

## During 0.6.0, seed 20270110

One run on eight CPUs, beside other tests, with 117 faults. It had the new seals, witnesses, trials and bounds, before the trials' last fixes. Acknowledged writes, linearizability, budgets, volumes, the throttle, and the restore and upgrade drills held. **Four checks broke.** Its record is gone, so [two more runs](#seed-20270110-again) traced them.

| Check | What it saw | A lead |
|---|---|---|
| Missing endpoints | Two of three were listed, with no silent host, in 34 lists from 72 s, during `stalled_commit`, `data_lost` and `worker_lost` | None |
| No stop soon after an outage | Two replicas were stopped 4.9 s after outages of 6.8 and 8.1 s | None |
| Coverage returns to 1 | Two seconds of one job stayed below 1 | Seconds that a clock's step repeats [now do](repeated-seconds.md), and the check does not know that |
| Quotas | One job was refused with room in its quota, during `slow_disks` | [LCI-2](bugs/LCI-2.md) saw the same |

## Seed 20270110 again

A model that had written none of the product made these runs, with debug builds, on six CPUs of a machine whose other CPUs were overloaded with builds.

| Run | Program | Result |
|---|---|---|
| 1 | About c77d9dd6 | **Failed** `endpoints`, `coverage_returns`, `tokens`, `floor_ends` and `batch` |
| 2 | 0465c5b0, with the first fixes of the checks, and one drill | **Did not finish:** a new client crashed on a null estimate. Its record is whole, and **failed** `endpoints`, `backoff`, `cron` and the new `proven_rates` |

| Run | Check | What it saw | Cause | Outcome |
|---|---|---|---|---|
| 1 | `endpoints` | Two healthy replicas were withdrawn for 1.2 s, 5 s after the relays' return | The check. Commits were stalled, so their host's report could not commit, and the manual lets a server spare such replicas | Excused only if the others' estimate covers the promise. The manual called that estimate "proven", and no longer does |
| 2 | `endpoints` | One server withdrew three replicas for 1.2 s | The check. Split relays kept that host from the server for 4 s | The same, and only if a server shows the host as 3 s overdue |
| 1 | `coverage_returns` | Two seconds kept their exact counts and half their coverage | **The product.** The servers' clocks stepped back while all relays were down, so no host repeated a second. We had guessed that the check was out of date | Open. The check stands |
| 2 | `backoff` | Stops came 4.6 and 5.0 s after outages of 6.4 and 6.7 s | **The product:** [LST-25](bugs/LST-25.md) | Open. The check stands |
| 1 | `batch` | Eleven jobs were unfinished 40 s after the faults | **Probably the product's rations.** Hosts with free memory ran three to five sleeping tasks each | It held in run 2, without rations |
| 2 | `cron` | A minute had no run | The check. The run before lasted through that minute, since its evicted tasks waited 25 to 50 s | Only such a minute is excused |
| 1 | `tokens` | A task got a later secret | The check. It set the next value while the task had been queued for 60 s | A task may have any value that was set between its submission and its start |
| 1 | `floor_ends` | All batch jobs were held 10 s after a breach | The check. The floor had been lifted, and the search then blamed all jobs together, wrongly. That fits run 710737 | Excused only after both events |
| 2 | `proven_rates` | 21 a second was proven, and no clock second had over 20 | The check, we think. A host's second can begin anywhere after a clock's step, and one such second had 21 | It uses a sliding second |
| Neither | `quota` | The first run's refusal with room | Probably the check. It took a release to commit within 0.3 s of its draft, and run 1 had up to 0.7 s on slow disks | It uses the first acknowledgement of that entry or a later one, with no allowance |

Each changed check has a new forgery. The model that changed them is their only reader so far.

### A second reading of earlier changes

| Change | Finding |
|---|---|
| 0.5.1's excuse in `members` | Too loose: it held before the removal was asked for, and read only the end of the output. Narrowed |
| Its excuses in `endpoints` and `live_endpoints` | Too loose: the manual counts 7 s from the last other host's return, and neither did. Narrowed |
| The fault runs' `reports` | Looser than in 0.5.0: a report could justify `unknown` by understating its own coverage. Still so. Where all its seconds are covered, the check could demand exact bounds, but the one fault run of that change, 44381a2d, ended before it read a report |
| The revocation in the test `without_relays_and_across_a_servers_restart_every_endpoint_stays` | Every list is still compared. But it no longer shows that a lone server answers after a restart with its relay dead, since that server now waits for a witness |

### The new drills

They held on c77d9dd6, but for one expectation that was mistaken: a rollout that is undone stays `failed`. `surges` did not exist then.
On 0.5.0, `miss_bounds`, `trials`, `rollbacks`, `seals`, `old_disks`, `load_tests`, `shares` and `silent_proxies` all fail. `hold` and `surges` were not tried on it.
`hopping` first judged only the hog's use, which a host's own search also cuts, so it now demands a server's order too.

## Seed 651966

One whole run with all drills, on ace46ba9, at a load of over 100 on the machine's other CPUs. It had 104 faults. Every drill held, and all 131 forgeries were caught. **It failed five checks.**

| Check | What it saw | Cause |
|---|---|---|
| `backoff` | Three stops came 4.7 to 5.3 s after outages of 6.9 s | The product: [LST-25](bugs/LST-25.md) |
| `deploys` | A host was still `draining` 44 s after its last task had gone, and so missed 100 s | Probably the product. A restart superseded one replica's replacement as it started, and the drain seems to have waited for that whole rollout |
| `floor_ends` | Twice, all five hogs ran slowly 6 to 10 s after the floor was lifted, with no event | Not traced. Compilers may have taken that CPU, and batch work yields to them |
| `proven_rates` | 28 a second was proven, and no second had over 27 | Not traced. The product may add up replicas' different seconds, which would explain run 2 above as well |
| `miss_bounds` | It held in 280 periods, and wants 300 | The checker. It now reads periods of 5 s at the end, which no run has tried |

## What became of those failures

Their records were gone, so the causes were read from the code. Each fix has a seeded test in the planner that fails without it.

| Check | Cause | Outcome |
|---|---|---|
| `backoff` | [LST-25](bugs/LST-25.md) | Fixed |
| `deploys` | A drain waited for a proven replica in the place, and a successor that a restart has outdated fills none | Fixed. Such a successor counts while it serves |
| `proven_rates` | The total added up each replica's mean over its own seconds with requests. An idle replica's mean stands still, so traffic that moved counted twice | Fixed. Each replica gives its least mean over five seconds, at every offset by which hosts may differ. The check now counts only seconds that were answered within the targets |
| `endpoints` | The manual had promised "proven", and the product went by an estimate | The product now goes by the proven rate, and the word is back. The excuse needs that rate, and an outage of all relays in the last 11 s. The cost: in a doubtful silence, a job that has never shown spare capacity keeps a dead replica listed until its stand-in is ready |
| `coverage_returns` | At a step back, a server forgets who closed the last seconds, and expects them again. A host that never heard of the step never repeats them | Left to the [agreed history](agreed-history.md) |
| `floor_ends` | Not traced | The witness now notes the hogs' limits, so the next failure will show whether they were held or only short of CPU |

## Seed 383254

One whole run with those fixes and all drills, on six quiet CPUs. It had 115 faults. The six checks above held, and all 133 forgeries were caught. **It failed three others.**

| Check | What it saw | Cause | Outcome |
|---|---|---|---|
| `batch` | A task was killed by signal 9 before it ran, as its host's keeper was to be killed | The checker. That host alone never lost its keeper. A task has the keeper's command line until it starts, so the fault most likely killed the task | The fault takes the oldest such process. No run has tried that |
| `minority` | A `restart` got 400, since the job's latest version had failed and was being rolled back | The checker's client takes `failed` for the end of a rollout, and the check allows no 400. The manual does not name this refusal | Open. The check stands |
| `miss_bounds` | Two periods had a coverage of 1, and a most of 400 misses where none had missed | Probably the check. Both begin as a rebooted host's only replica starts, and 400 is what one unreachable second adds. The record lacks `unreachable_seconds` | Open. The check stands |

## What became of those three

| Check | Outcome |
|---|---|
| `batch` | It held in every run below |
| `minority` | We had blamed the client, but the refusal was the product's. After a failed restart, a rollback and another restart deploy the same program, so f691650d accepts the restart. The check is unchanged |
| `miss_bounds` | Replaced. The manual adds twice an unreachable second's traffic to the most, and the check wanted equal bounds at any full coverage. It now allows that much, and only for seconds with no request. We read this from the code, since the record was gone |

## Runs with the agreed history

These are the first runs with the [agreed history](agreed-history.md), chains and the new gateway. A model that had written none of the product made them, with debug builds and three servers.
Each had six CPUs to itself, while the machine's other CPUs ran builds and tests.

| Seed | Program | Faults | Forgeries caught | Result |
|---|---|--:|--:|---|
| 445749 | 082facc4 | 104 | 133 of 133 | **Failed** `proven_rates` and `live_endpoints` |
| 631081 | 082facc4 | 108 | 138 of 138 | **Failed** `deploys`, and `history`, `monotone` and `agreed` for one cause |
| 799692 | 4b575ee9 with cbd6d667, 4022657d and 41d51704 merged | 111 | 137 of 138 | **Failed** `unanswered` and `endpoints`, and four checks for the same rollup |

| Seed | Check | What it saw | Cause | Outcome |
|---|---|---|---|---|
| 445749 | `proven_rates` | A service that was sent 20 requests a second was proven at 26, after two of its hosts had rebooted in turn | **The product.** Each replica's last eight windows were taken for the same seconds, but a silent host sends none. Its earlier traffic was added to the traffic that had moved from it | Fixed, with a seeded test. A whole second with no window counts as empty |
| 445749 | `live_endpoints` | A dead replica was listed for 14 s. Its host had rebooted without a quorum, and all servers then restarted | **The product:** [FRE-5](bugs/FRE-5.md) | Open. The check stands |
| 631081 | `history`, `monotone`, `agreed` | The first minute's seconds were gone, after all servers' disks had been full for 7 s | The checks. The minute had been rolled up, as the manual allows on a short disk, and the checks knew only seconds | [Replaced](#checks-that-know-rollups). Judged again, the record passes them |
| 631081 | `deploys` | A host was empty after 99.7 s of a drain, and not yet `drained` at the limit of 100 s | We found no bug. Four outages of 3 to 8 s each made the drain wait again, its last job stops one replica at a time, and the agent was killed during the last stop | The check stands, so the run counts as failed. We did not verify each wait's length |
| 799692 | `history`, `monotone`, `agreed`, `misdated` | The same rollup. The run had begun before the checks were replaced | The checks | Judged again, the record passes them |
| 799692 | `unanswered` | A `plan` reached a follower 0.08 s before that server was cut off, and had no answer after 6.5 s | A follower waits 10 s for the leader's answer to a plan. The manual gives no time for a plan, and the check takes every POST for a write | Open. The check stands, and nothing was written |
| 799692 | `endpoints` | Two of three replicas were listed for about a second. Two hosts' measurements were 2.9 to 3.6 s old, as the relays were paused in turn just after all servers had restarted | **Most likely the product:** hosts stayed with a paused relay, as in CK-20. We did not read their logs | Open. The check stands |

The forgery that 799692 missed had dropped a replica during a rollout, while two others were on a silent host. `endpoints` wants only three replicas accounted for, so it is blind then. The forgery now avoids such times.

Two more checks changed, and no failure led to either.

| Check | Change |
|---|---|
| `agreed` | New. The clients had read only the last 14 s during the faults, so a server that answered from an empty disk would have been noticed only if it still did at the end. Each server is now asked for earlier periods throughout |
| `counts` | It no longer excuses spans that are lost when an agent and all servers crash together |

### Checks that know rollups

The manual says that "the oldest detail is dropped" when most servers are short of disk, that "the last few minutes always stay", and that "rollups keep exact counts".
So `history` accepts a 60 s window only if most servers' disks were full at once, two minutes or more after it. `monotone` and `agreed` want it to hold all that its seconds had shown.

A second model read the changed checks. It accepted `miss_bounds` and `history` as looser but bounded. The manual's words for the first are that the most "adds ... every request of a second that was unreachable", at "at most twice the mean traffic".
It rejected two changes: `coverage_returns` skipped minutes, and `counts` passed a minute that was short for good.

Now a minute must hold every span and request that its seconds had to hold. Its coverage must be 1 if no fault touched it, and otherwise at least that of its calm seconds, with the others uncovered and at twice the tasks.
That is weaker than judging each second, which a rollup no longer allows. Three new forgeries fail these checks, which have had no second reader in this form.
To judge 631081 and 799692 again, we inferred the lengths of the windows in their reads of earlier periods, which those records lack.

### Runs on shared CPUs

These partial runs tried the checker itself, on CPUs that builds were using at a load of 70 or more. They cannot judge throttling or batch work, since best-effort tasks get only idle CPU. We did not trace their failures beyond that.

| Seed | Program | Purpose | Result |
|---|---|---|---|
| 1 | 082facc4 | Three checkers side by side, with 6 faults | Every check held. One forgery was missed, probably since it changed a second that no client had read. That is mended |
| 2 | 082facc4 | The same | **Failed** `throttling`: a hog kept 59% of its use, having had 12% of a CPU. The same forgery and `holding_in_a_breach` were missed |
| 3 | That of 799692 | Full disks as the last of the servers' faults, with 73 faults in all | Two minutes were rolled up, and the history's checks held. **Failed** `throttling` and `floor_ends`, with hogs at under 0.1% of a CPU, and `batch` and `tokens`, with jobs that never ran. Of four missed forgeries, three are mended, and `two_replicas_down_at_once` is not traced |

## Three seeds on 0e85f8cb

These ran side by side after the last change to the product, in a debug build, each on six CPUs of its own. A build used 13 other CPUs for part of the time.

A second model had confirmed the rules for minutes, but for one gap: the minute in which a job began had no upper bound. It now has one, with two forgeries. That bound has had no reader.

| Seed | Faults | Forgeries caught | Result |
|---|--:|--:|---|
| 945679 | 110 | 146 of 146 | Every promise held |
| 211722 | 116 | 145 of 145 | **Failed** `port_counts` |
| 375378 | 111 | 146 of 146 | **Failed** `port_counts`, `deploys` and `floor_ends` |

| Seed | Check | What it saw | Cause |
|---|---|---|---|
| 211722 | `port_counts` | One second had 21 requests of 20, at a coverage of 0.5 | Probably misdating. All servers' clocks had been 12 s slow until 2 s before, the relays were slow, and one of the two hosts was unheard. The second before it had 19, and the totals around the step held. We did not find which request moved |
| 375378 | `port_counts` | One host's requests were missing from nine seconds for good, at a coverage of 0.5 | That host's task folder was emptied at their end, and it held the only copy. The relays were slow, the leader had been paused and a follower was cut off, so we infer that no majority had them. The check allows this only while all servers are down |
| 375378 | `deploys` | A host was not drained in 100 s | The drain waited for a best-effort replica to get a host. Guaranteed work evicted that job's replicas every few seconds. We did not trace why no successor counted |
| 375378 | `floor_ends` | Every hog on a host was still slow 9 to 14 s after a breach | The product, at least in part: the witness saw caps on CPU and disk in 20 of 25 samples. The agent had been restarted five times in the 25 s before. Why the caps stayed is not traced |

All four checks stand.
