# What spans miss

## The problem

A server span starts when the handler does. One gunicorn worker with a 4 ms handler, given 260 requests
a second, showed a span p99 of 4.4 ms while its client saw 1,238 ms. A bulk sender on the same link did
the same: 0.3 ms in spans, over 100 ms at the client. Judged by spans alone, both promises hold.

## Options

All four are in commit b4eb01f (`TAILBOUND_EXPERIMENT=spans`, `lengths` or `canary`).

- **Spans alone.**
- **Queue lengths.** Little's law: waiting connections divided by the request rate.
- **A canary.** The agent keeps one request of its own in flight over loopback, and takes the time for
  which it has gone unanswered, in whole ticks.
- **Kernel ages.** How long data has lain in sockets, run-queue delay, and the link's backlog.

An open-loop client gave the truth, and the promise's state was read once a second for 30 s, on VMs
with four AMD EPYC vCPUs. Each cell is one run: the share of requests that the client saw late, and the
seconds shown as `holding`. Above 1% late, any second of `holding` is false comfort (bold).

| Case | Spans | Lengths | Canary | Ages, first version | Ages |
|---|--:|--:|--:|--:|--:|
| gunicorn, 25 ms target, 40 a second | 0%, 30 | 0%, 6 | 0%, 30 | 0%, 30 | 0%, 30 |
| 80 a second | 0.3%, 30 | 0.6%, 0 | 0.4%, 30 | 0.2%, 30 | 0.2%, 30 |
| 120 a second | 1.3%, **30** | 5.7%, 0 | 6.4%, **30** | 2.0%, **30** | 1.6%, 0 and 0.9%, 20 |
| 150 a second | 5.6%, **30** | 26%, 0 | 17%, **30** | 5.3%, **29** | 8.9%, 0 and 5.6%, 0 |
| 260 a second | 100%, **30** | 100%, 0 | 100%, 0 | 100%, 0 | 100%, 0 |
| A reserved job starves it of CPU | 20%, **23** | | | | 22 to 30%, 0 (five runs) |
| A reserved job fills its link | 84%, **30** | | 86%, **30** | | 84 to 89%, 0 (three runs) |

Lengths cry wolf at low rates, where one connection that waits a millisecond counts as 25. The canary
sees only waits longer than a tick, never crosses the link, and is traffic that the owner did not ask
for: its first version held its connection open until the next tick, which kept gunicorn's only worker
waiting and made 98% of real requests late. Ages were kept.

Timing each request at the socket sees them all, where ages see ten samples a second. It needs root and has to
guess where requests begin and end, so it [was built only later](request-timing.md). Crediting callers' client
spans to the server was not: it needs instrumented callers and a trip through the hierarchy.

## What the first version got wrong

- **The head of the accept queue understates the wait.** Its age is only how long it has waited so far,
  the kernel counts it in 4 ms ticks, and listing connections is too dear to do at every sample. Now the
  ages teach the time for each place, and each cheap reading of the length gives the wait of a request
  that arrives at that moment.
- **Too many samples were discounted as chance.** The fourth longest of 100 is about p96, not p99. It is now
  the second longest of 200.
- **A paced sender hid between samples.** With no interface to shape, a culprit was held to a third of its
  rate by freezing. Each run refilled the link's queue, which drained before the next sample: 23% of requests
  were late, and the promise was `holding` for 17 s of 30. Such a sender is now frozen until it is moved,
  and in two runs 0.0% and 0.1% were late.

## A wrong guess

For a while the link test showed 30 to 45% of requests late against a 10 ms target with only 5 ms of backlog.
The guess was that replies passed the queue several times, and the age of each leaving reply was added to
the estimate. The real cause was the test: its sink shared a CPU with the client. With them apart, the
client's median was 6 ms. The reply's age was kept, bounded by the backlog, since handshakes and small
congestion windows do take several passes, but no run shows that it is needed.

## Quiet services

The state of a promise was judged on its last five to ten windows. With real programs at about 40 requests a second and a p99
just over target, it showed `holding` for 39 to 114 s of 180, and changed up to 90 times, while every window that the client
pooled was bad. Most seconds of such a service hold no late request at all.

| Option | Why not |
|---|---|
| Wait 30 s before returning to `holding` | One incident that is plainly over is then shown for half a minute |
| Pool the last 2,000 requests | The same, for up to a minute |
| **Pool them, let the worst episode off, and stop after four times the usual gap between episodes** (0a0a7a0) | Chosen |

Only the last was built. On the modelled host, at 40 to 4,000 requests a second, 0.2% late never raises it, 1.4% is at least
`at_risk` for 97 s of 100 or more, and 3.6% is `broken` as long. [The trial](unseen-programs.md) has the real programs' results.

## What ages cannot see

A queue inside the process, ahead of the span, and waits shorter than the kernel's tick. [Timing requests](request-timing.md) takes those up.
