# Timing requests at the port

This was a side channel beside the spans. [One record for each request](request-record.md) has replaced it.

## The problem

[Samples of the kernel's queues](blind-spot.md) left two holes. They count in ticks of 4 ms, so a Node.js service with a 3 ms
target was `holding` for 116 s of 146 while its client saw 3.9 ms. And they see only unread data, so a process that reads at
once and then queues for a worker could hide a wait of any length.

## Options

| Option | Sees | Outcome |
|---|---|---|
| **Ages of unanswered connections** (`tcp_info`) | A connection that last received after it last sent, read or not, when a sample falls on it | Built (5e41d42). Kept only where packets cannot be read |
| **Packet headers**, through a packet socket with a filter | Every request, to the microsecond | Built (5e41d42), and chosen |
| eBPF on the sockets | The same | Not built: it needs a compiler in the build and more privilege, for the same timestamps |

Each cell gives the client's share of late requests, where 1% is allowed, and the seconds shown as `holding` out of 60. Spans
were at most 0.1% late in all of them. These are single runs on a shared machine, with the same seed for the client, and their
scripts were not kept. Wrong answers are bold.

| Service | Before (0391ac5) | Ages (6cc69f7) | Packets (3cdac30) |
|---|--:|--:|--:|
| Node.js, 3 ms target | 3.6%, **51** | 2.7%, 0 | 4.4%, 0 |
| gunicorn with two threads | 1.3%, **35** | 1.5%, **24** | 1.6%, 0 |
| asyncio with two workers | 1.3%, **60** | 1.4%, **60** | 1.5%, 0 |
| Java with a pool of two | 1.5%, **60** | 1.5%, **60** | 1.7%, 0 |
| Two workers behind HTTP/2 | 12%, **60** | 14%, **60** | 15%, 0 |
| Healthy, with untraced long polls | 0%, 60 | 0%, **0** | 0%, 60 |

Ages pass the first row only by refusing to vouch for any tail within 2 ms of its target. They do find a long queue: asyncio at
25% late was never `holding`. But a request that is 10 ms too late is overdue at one sample in ten. Three rules were tried for
the Java row, in runs that were 1.5 to 2.2% late:

| Rule | Seconds `holding` |
|---|--:|
| Surely past the target, in three seconds of thirty | 40 of 40 |
| Past 85% of it, and list connections more often after a slow one | 10 of 40 |
| The same, pooled like other misses, with each counting five times (kept, as it is less code) | 21 and 60 of 60 |

None is good enough, and an age cannot tell a request from a long poll. So ages only ever raise a doubt, which throttles nobody.

## Which exchanges are requests

Subtracting counts (late exchanges, less those in excess of spans) would let one health check a second cancel 2.5% of a service
at 40 requests a second, so it was not built. Instead timely exchanges claim spans, and late ones get what is left. They match on a span's
start, which lies inside its exchange even when the reply is streamed or is stuck behind the link.

We believed that this could raise no false alarm. A model-run review showed that it holds only while every span has an exchange:

| Case, modelled, with every request on time | What went wrong | Change |
|---|---|---|
| 5% of spans have no exchange, beside long polls | The polls claimed them: 3.7% late | Sure only while late exchanges explain 80% of what is left over (6cc69f7) |
| The same, from the first traffic | Nothing had been given up on yet, so all were sure for 5 s | Sure of none for 6 s (c68d3ab). 3.5 s was not enough |

That split a service's late requests between two pools. On c68d3ab the asyncio service, 1.3% late, was `holding` for 13 s of 40.
With the pools added together (3cdac30) it was for none of 60, though we did not trace that the split was the cause.

The price is that a real queue beside many long polls is only `at_risk` (23% late in our run), and throttles nobody.

That still left a coincidence. A real service with 10 untraced polls and 10 spans of background work a second was `broken`, and held batch work at the
floor for 55 s of 60, while no request was late. Asking that some span end at each late answer was considered and not built: at a few hundred requests a
second one nearly always does. What tells a poll apart at any rate is that later requests come and go while it waits, which a busy CPU, a
full link or a shared queue does not allow. So an overtaken wait is only a suspect, and the same service was `at_risk` with no throttle.
The first version demoted a quarter of the requests in a modelled freeze, whose backlog is answered together with newcomers. Overtaking now takes 125 ms at each end.

## Stalls after the first byte

Python's `http.server` on keep-alive connections was `holding` at 4% of a 25 ms target while every request took 44 ms. The body waited for
the acknowledgement of the headers, which the client delayed.

| Option | Outcome |
|---|---|
| End each exchange at its last byte | Not built: every stream and download would be late |
| Count any pause of about 40 ms | Not built: so does a stream of 25 events a second, and other systems delay for longer |
| Read bare acknowledgements | Not built: downloads would fill the ring that all ports share |
| **Read the timestamp that the second packet echoes** | Chosen. It dates the acknowledgement to a millisecond, for 18 more bytes of each header and no more packets |

A stalled exchange claims its span after the timely ones, so that a websocket's messages take none, and before the late ones, so that long polls
do not take its span and throttle. Stalls are kept out of the windows' verdicts, since those set off the floor, moves and new replicas, and none of these helps.

## Over the rate, and broken

`over_rate` was decided first, on one second's requests, so a backlog or retries could turn `broken` into it. Putting `broken` first would blame the
cluster for every flash crowd. So each replica remembers the lowest median rate of its present breach, and only a breach that has never been
within the promised rate is `over_rate`. In a real run the first version took the idle seconds before a crowd for that rate.

## How much say the port has

One late request makes a quiet service's window bad. Had timed requests counted that way, the floor would have come on for
every hiccup outside a span, and the search's thresholds, which were tuned on spans, would all have moved. So they
set the promise's state and the tail that admission sees, but at first throttled only when a target was broken beyond chance.
That [left a hole](little-slack.md), and the search now weighs them below the target too.

Beside `xz`, healthy services caused no cut in one run, and one cut in each of three. The two whose reasons we read were freezes
of 1 and 2 s, as the first traffic met a cold Node.js and a cold Java service. The earlier build made no cut in its one run.
The harvest benchmark was not part of this comparison.

## HTTP/2

We first meant to list shared connections as a limit. Then a pool of two workers behind one connection was `holding` for 40 s of
40 with every request late: some reply always leaves just after some request has come.

Doubting every such service would leave no gRPC service ever `holding`. But a queue needs a fixed number of workers, and that shows as a
ceiling on the spans in progress. The time spent at the ceiling gives Erlang's estimate of the wait (3406c07). Modelled pools of 1 to
200 workers that were over target raised the doubt in every second, and busy ones within it in none. It is a guess, so it throttles nobody.

## Other findings

- **Silence read as recovery.** A broken service whose traffic stopped was `holding` 8 s later, with a tail of 0%. It now keeps its last tail.
- **A breach of 4 s in every 20** was `holding` in between, since the pooled misses let one episode off and covered only 24 s.
  Three breaches in a minute now make it `at_risk`. Between the first and the third it can still be `holding`.
- **A hung pool** that goes on reading is `at_risk` within about 3 s.
- **An over-packed host.** In `tailbound lab packing --declare 0.25 --cpus 2`, six services were over target for 137 s of 210.
  Only one of those was shown as `holding`: the first second of a new breach (6cc69f7, one run).
- **Cost.** With 15 services at 10,000 requests a second in all, the agent took 6.1 and 6.5% of a core before, and 6.7 and 7.4%
  with packets (6.7% with ages), on a busy machine. Other changes landed in between. A third of the total was the kernel adding up each
  task's CPU time. The services' own CPU, which includes the copying, did not move beyond noise.
- **Spoilt runs.** In several, other clients reported every request late while their services got few or none. They shared a CPU with a
  Node.js client at real-time priority, and the fault went away when that priority was removed. Only the HTTP/2 figures of those runs are used.
