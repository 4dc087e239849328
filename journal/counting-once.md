# Counting every span once, through relays that keep nothing

**Problem.** A relay merges a thousand hosts' sketches into one, and can die with it. A merged sketch
cannot be taken apart, so a host that sends again risks being counted twice, and one that does not
risks losing the second that held the spike. Three replicas must reach the same figures on their own.

## Options

| Option | Why not, or what it costs |
|---|---|
| Cumulative sketches, the newest wins | Idempotent per host, but relays could not merge hosts, and a replica would keep one sketch per task: 60,000 in place of 900 |
| Acknowledge hop by hop | The relay would need a disk, or its death would lose what it had acknowledged |
| Put bundles in the Raft log | Megabytes a second of fsync in the way of admissions |
| Only the leader counts, and copies to followers | A new leader starts with a gap exactly when it must decide most |
| **Numbered deltas; a bundle names its parts; resends go unmerged** | About 70 bytes a host and second for names, and three receipts back |

These were weighed on paper; only the last was built. A replica takes a bundle whole or not at all.
If one part is a repeat, the other parts get no receipt and come again alone, so a rejection costs one
resend and is never wrong.

A receipt is the replica's present state, not a promise: it may go *down*. That one choice makes
copying a peer's history simple. The copy is a cut of the windows together with the numbers in them.
The replica holds back receipts, swaps the copy in whole, and hosts resend exactly what came after the cut.

## When to copy a peer

The first rule was "copy from the peer that has missed the fewest deltas". Walking through restarts
broke it before it was written: a replica that has only just started has missed none, and a
long-running one with a single hole would have adopted its empty history. "The oldest history wins"
fails too, for a replica that was cut off for an hour. The rule that stands compares two counters
across 3 s: copy from a peer that *had* counted more 3 s ago than we have now, or that has fewer
holes and is no smaller than we were. Deltas in flight never trigger it. The rolling-restart test asserts
exactly one copy per replica.

## Splits that no copy can mend

**How we knew.** A fault run split the servers, each side with a relay. Afterwards three servers lacked one host's spans for
good. Hosts let go of a delta once every server *that they could hear* had it, trusting the others to copy a peer. But after
such a split each history lacks something, and a copy replaces; it cannot merge. Waiting 30 s in place of 10 only moved the edge.

| Option | Outcome |
|---|---|
| Merge two histories | Sound only where no host reached both sides. A stored window does not say which hosts are in it, and adding that costs 60,000 names a second |
| Servers keep the bundles that a silent peer missed | A bundle with one host that reached both sides is refused whole, and nobody has its parts any more |
| Hosts keep deltas only while the servers in reach say that they miss hosts | Saves memory when a server is simply dead, but a server that restarts during the split does not know what it misses |
| **Hosts keep deltas until as many servers have them as the beacons say there are** | One comparison. While any server is down, each host holds up to 5 minutes: 4,500 sketches for 15 services |

Only the last was built. It counts seats, and does not remember names, because an agent that starts during a split has never
heard the other side. Hollow hosts opt out: 4,000 of them would hold 18 million sketches in one process while a server is down, and they
cannot be on two sides.

Four new tests failed before the change: splits of 5 to 290 s, nodes that start during one, 40 seeds of links cut at random, and a
split of 2,000 s. The last showed a second fault that we had not looked for. A host that had been silent for 5 minutes was no longer
expected, so from then on the halved counts had **coverage 1**. The write-off is still needed for hosts that are really gone, but it
is now taken back if the same agent returns.

Until resends or a copy have caught up, a server still holds short windows that a peer has whole. Making queries wait for the copy
would stall them for as long as one link is down, so the server asks its peers and takes the highest count of each window. That is
safe because no history ever counts a span twice.

### Splits of over five minutes

Five minutes was a guess at what hosts could afford, and a longer split lost its beginning for good.

| Option | Outcome |
|---|---|
| Hosts merge old deltas into minutes | Not built. It would reach a day for any host. But each server has its own subset of a minute's deltas, and must refuse the whole minute if it has one. A server also holds those hours as seconds, and has nowhere to put a minute |
| Spill to the agent's disk | Not built. It is the disk that batch jobs stall, and a restart would have to restore the numbering too. [Built later](history-on-disk.md#an-agent-that-dies-behind-a-split), for an agent's crash |
| **Keep the same deltas encoded, within 16 MiB and 24 hours** | Chosen. Nothing changes on the wire. In a test a sketch of 1,000 spread-out requests took 213 bytes so |

Only the newest five minutes are sent for merging after a break. The rest go as paced resends, or a tenth of the fleet would return with
an hour's sketches in under a minute. In the simulated fleet, all three servers are exact within 7 minutes of a split of 50. While any server is down, each host
now fills up to 16 MiB where it held 2. Hollow hosts keep 1 MiB.

## Resends that fed an overload

A soak of 20,000 hollow hosts on a starved machine never recovered. One relay had passed on 2.9 million resent deltas, and the servers
copied each other's history every 10 s. Hosts resent 16 deltas every 1.5 s whether or not any arrived, and a resent delta is not merged.
Now the burst doubles after a round that was confirmed and shrinks after one that was not, and copies are 20 s apart. In the simulated
fleet, a server that dropped all sketches for 120 s was resent 6,337 deltas before the change; the test now allows fewer than 360. We did not
repeat that soak at its size, so we do not know that resends were its only cause; [a small one](#two-windows-that-held-too-much) recovers.

The new timing made two old tests fail, and both were bugs that had been there all along. A server could choose a peer, which then
restarted, and **copy its empty history**; it now refuses a copy that is smaller than the peer had announced. And the totals for
`/metrics` skipped a repeated delta even if its second had not been totalled yet.

### An overload that outlived its cause

A later soak of 4,000 hosts stayed down after the machine had recovered, with followers copying a history every 20 s. To bring that back, a soak
ran on 3 cores, of which it needs over 2. Its servers and relays shared one of them with 12 busy loops for 80 s. On 6 cores the old program recovered unaided.

| Program, one run each | Copies | At the end of the run, at least 200 s later |
|---|--:|---|
| Before | 16 | Measurements still too old for admission, and 59 of 60 readings short |
| A copy is given the bundles that came during it, and resends get a quarter of a relay's queue | 13 | No reading short, but measurements were too old until just before that |
| **Also, only a receipt within 1 s counts as success** | 6 | Resends had stopped, and no reading was wrong or short. Measurements were fresh while most of the backlog was still to come |

Each change breaks one loop:

- *A copy made its own backlog.* What arrived during it went into the history that was then thrown away. Every host had to resend that, and began
  from the oldest delta that it held, before a receipt could say what was missing. The server now keeps up to 64 MiB of those bundles and counts them again, and hosts wait for the receipt.
- *Resends crowded out merged bundles,* and each of those came back as a thousand resends.
- *The pacing took late for good.* A round succeeded if it was confirmed before the next, up to 6 s later, and any progress reset the wait.
  So hosts settled where the queues were seconds long.

**A wrong guess:** that the copies were the whole cause. They were what the logs showed, but a profile found every node busy decoding resent sketches.

Those runs began with under a minute of history. With nine minutes of it, two servers still copied the third every 20 s or so, as they are resent nothing during a copy and so
fell behind again. When that run ended, 1 of 60 readings was short and measurements were often still too old. A copy is now followed by a rest ten times as long,
up to 2 minutes. In the simulated fleet, a swamped server makes 3 slow copies in 5 minutes. The long run was not repeated. The short one was, on a busier
machine: it made 8 copies and ended with no reading short, but with resends still going and ages near the limit. A reading covers only recent windows.

In three of these five runs, the old program's among them, a few readings during the recovery were off by less than a task's window, in soaks that had replaced tasks. That
would fit a task that sent twice while another was missing, but we did not trace them.

The price is that a host whose round trip is always over 1 s makes up for losses very slowly. Resends are still unmerged and go to each server apart,
so a backlog costs several times what it did when fresh. Sending one for all servers would cut that, and was not built.

## Restarts of an agent

There were three holes. A test on real processes showed the first two (12 spans counted of 11; 10 of 11 never counted):

- *A retry to the next agent counted twice.* Each export's fingerprint now goes to a file, from a thread of its own.
- *An orderly stop lost as much as a crash,* and every upgrade is one. The agent now closes its port, sends its open windows and waits for a receipt.
- *A late span travels with the next second's delta,* so a crash could shorten a window that had already claimed full coverage. When a new
  agent first reports, the servers now take its host out of the coverage of the old one's last second.

A crash still loses the open window. Saving it means writing each export to disk before answering it, on a disk that the agent's own
batch jobs can stall for seconds, so measurement would stop exactly when it is needed. Writing in the background would shrink the loss to
some milliseconds, but the window could still not claim to be whole. We built neither. Answering an export only once a server has it would
hold every exporter for over a second.

## Coverage

Expected tasks could come from the ledger or from the feed. The ledger lags the host by a commit, so
every start and stop would dent coverage, and it writes a silent host off after 15 s although its tasks
still serve. Each delta therefore lists its host's tasks, and a host that has not closed a second is
charged with its last list.

**A wrong guess:** that missing windows speak for themselves. With `step=3600`, a replica restarted
five seconds earlier returned one window with five seconds of requests and coverage 1. A replica that
finds hosts ahead of it now marks the time before as unknown. For a few seconds it understates coverage,
and the soak's checker had to learn that understating is allowed.

The feed alone was still not enough. A fault run restarted all servers while one host was paused, and for 8 s they answered
with half of the spans and coverage 1: a history cannot miss a host that it has never heard from. In a history that began after
its hosts did, a query now also asks the ledger which hosts run the job.

The next fault run gave nine windows from a 23 s outage of all servers with half of their spans and coverage 1, while the backlog was on its
way. Every server had marked the time as unknown only up to the *start* of the outage. Beacons from before it had waited in a relay's queue,
and set the new servers' clocks back by 23 s just as they made that mark. A server now ignores a list of beacons that lacks its own. The test
for this showed a second way there: a host that still has all its deltas leaves no gap to notice, so a stranger with a past now counts as one.

### The ledger speaks for silent hosts

Asking the ledger at the time of a query left three ways to overstate. A host that stayed silent for 15 s after all servers restarted was
given up, and so dropped out of the question. One that returned was "known" from its first delta on, with its backlog still to come. And
any host was written off after 5 minutes, so a long absence looked whole until it ended.

| Option | Outcome |
|---|---|
| Ask about given-up hosts too, and remember when each was first heard | Not built. The ledger drops a replaced task as soon as its host returns, which is when the answer matters |
| Copy the ledger's tasks into the rosters once, at a server's start | Not built. A host whose task has ended sends nothing, so nothing would take them out again |
| **Once a second, add the ledger's tasks on overdue hosts to what that second expects** | Chosen. It is stored with the window, so it outlives the task and travels with a copy. The query's correction and the taking back of write-offs both went |

The price is that a machine that is gone for good lowers its services' coverage until `host forget`. It holds its commitments until then too.

### Spans that are still in their task

A window closes 250 ms after its end. An exporter that sends every 1 or 2 s is not late enough to count as unmeasured, so each of its
windows showed coverage 1 and then grew.

| Option | Outcome |
|---|---|
| Close a host's windows later | Not built. One slow task would delay its neighbours' windows, and so their service-wide floors |
| Hold back only that job's spans | Not built. The last window of a source that stops would come 3 s late, and a crash would lose more |
| **Send the spans at once, and vouch for the second afterwards** | Chosen. A task is vouched for once it has sent a span of a later second and its recent delay has passed, or after 3 s |

A vouch cannot be merged like a sketch: if it overtook a lost delta, it would cover spans that the server lacks. So it travels beside the
delta's name, and a server applies it only when it has every earlier delta of that host. A prompt, busy task is vouched for as its window
closes, and costs nothing more.

**A wrong guess:** that a task with spans in only one second is quiet, and need not be waited for. That is also how the first batch of a
slow exporter looks, and the test found it.

### Spans that came late

A task whose spans were over 2.5 s late counted as missing for good, from 3 s before they came until 5 s after. In
[the run of 40 million spans](forty-million-spans.md) that left 6,371 exact windows below a coverage of 1.

| Option | Outcome |
|---|---|
| Vouch as soon as the task is on time again | Not built. Being late is just when an SDK drops spans, and it tells nobody |
| Vouch for every second that has spans on both sides | Only for a task that was busy and silent. A queue that stays full drops a share of each second, and leaves no gap |
| **Vouch once later spans have come, if the queue cannot have filled** | Chosen. The agent sets the queue's size, and sees the rate and the delay. By default it allows 5 s at 5,000 spans a second |

A pause of the agent is the same case, as long as no export can have timed out. A restart is not, since an SDK need not retry.

A server used to discard the vouches in the three deltas after one that was lost. A vouch can now come a minute later, so it works out
for each one whether the lost delta could have held spans of that second.

## Two windows that held too much

Those starved soaks also reported two windows with more requests than their service had sent. We had never traced them, and a span
counted twice would break the feed's one promise.

| Attempt | Result |
|---|---|
| The simulated fleet, 60 seeds: 10 to 60% of messages lost, repeated or held for up to 90 s, hosts that read 45 s late, swamped servers, and restarts of every kind of node | No span twice. Each host's count is a decimal digit of its own, so a loss cannot hide a repeat |
| A soak of 150 hollow hosts on one CPU, all paused for 20 s and then run for 15 ms in every 2 s | Data 76 s old, and a full recovery. 6,957 readings exact, 6,438 short and marked, none wrong |
| The same soak with only 20 of the hosts paused, for 35 s | **1,315 readings too high**, at coverage 1 |

In the five that were logged, the surplus began 18 s into the pause and was one task's window: 3,148 requests for 2,367, of three replicas.
The paused hosts had been given up and their tasks replaced, but a hollow task goes on "serving" until it is told to stop. Both really sent, and
the servers counted each once. **The checker was wrong.** When all hosts are silent none is given up, which is why the harsher run was clean.

The checker now reads which indexes were replaced, and tells a surplus that is exactly a sum of their windows from a wrong count. Either
still fails the soak, under its own name. Run again, the same pause gave 92 such readings, each explained to the last request, and no wrong window.

## Service-wide floors

We first meant the leader to order them. Every replica has the same merged windows, and a floor is safe to
repeat, so all of them do: the rule survives a lost quorum, and three senders are the resend. A half-merged
window can look bad because its one bad host came first, so a window is judged when complete, or 2 s after its end.

## Evidence

`crates/core/feed/tests` runs 100 seeds with 10% of messages lost, repeated or held for up to 4 s, and
with relay restarts, host partitions and replica restarts. At every step no count exceeds what was sent and
coverage is never above the share counted; after healing all three replicas are exact.

## Two wrong clocks, one after the other

The promise check lost 26 s of windows when one server's clock ran ahead, was put right, and another's ran ahead 45 s later. A node takes each
server's clock from its least delayed beacon of the last minute, so the first still counted as ahead, and two of three made the median. A beacon
carries both the wall clock and the monotonic one, so a step back cannot be mistaken for delay. It now clears what was remembered of that server.
