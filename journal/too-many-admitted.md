# When declarations are wrong and there is no traffic

## The problem

Fourteen idle services that declare 0.25 cores and need 0.55 are all admitted on four cores. When their traffic came, every window of every one was
bad, although six would have held.

## Why admission cannot prevent it

Take two programs with the same job file, whose requests cost c and 2c. Until a request comes they behave alike, so a rule admits the same
number n of each. If n of the dearer hold, about 2n of the cheaper do, and n is half of their best packing. To hold and reach 80% for both, the costs must be
within 1.25 times of each other. Only a request can tell them apart. A readiness check skips the handler, and a made-up request could change a user's data.

So a design can only move that range, or limit the damage outside it. We built one of each.

## Moving the range

The cautious design counts every unmeasured service at twice its declaration (8e3b3e1, removed by 3d90a4f). Single runs of the 0.5 ms service, which uses 0.47 cores, and of
which 8 fit:

| Declared | At its word | At twice its word |
|---|---|---|
| 0.25 | 14 admitted, broke | 8, all held |
| Its use | 7, all held | 4, all held |

As the argument says, it meets the mark for an owner who is wrong by the chosen factor, and only for that one. An owner who is wrong by three still breaks, and every honest one loses
half a host. We kept the declaration, since it is the one thing that an owner can get right.

## Limiting the damage

| Option | Verdict |
|---|---|
| A fair share (the baseline) | All 14 broken for as long as the traffic lasted |
| Stop the newest | Drops an acknowledged promise. Never |
| Weights by age, among tasks that overrun, decided on the host | Not built. Fourteen reservations of 0.25 leave half a core to share out, enough for two. And the host cannot tell traffic over the promised rate from a wrong size |
| The newest give their reservations to the oldest, through the log | The oldest five or six recovered within 6 to 18 s, but 7 of those 11 had further bad windows, and one with its full size never recovered |
| **The same, and those set aside get `cpu.idle` within the committed class** (8f96189, e1bfaa9) | Six recovered within 5 to 16 s and had no further bad window |

The last two rows are two runs each, on a busy workstation. The first of them is e1bfaa9 without 8f96189, and left each task 0.01 cores. Our reading is that a weight acts only within one CPU's queue: a task with none still keeps a
whole CPU, while two that should come first share another. `cpu.idle` makes the kernel treat that CPU as free.

On the final program and a quiet machine, six recovered after 5, 5, 7, 12, 13 and 20 s, with no further bad window.

Going through the log costs seconds, since the need must be measured first. In return the budget stays true, `why` has the evidence, and a task that was set aside moves like any
other that has outgrown its host. It is not capped: one used 0.43 cores while a throttled batch job beside it got 0.01, and it had its room back 10 s after three older services were stopped.

## What we got wrong

- The first rule took from any newer task that used more than it had declared. A review pointed out that a slower deploy of an old job could then take the room of a service
  that had grown to its size and held for a week. Only a task that is failing anyway gives anything up now (0fb97fb).
- A task was set aside at one millicore, which a job can also declare, and which an overrun's reduced weight can reach. The fault runs' own probes were marked idle. It is now
  zero (cd7557a).
- Three bad windows in four never came on a host that was 97% busy, and nine promises stayed at risk or broken together (aa24ef6).
- Order of age is not exact. A newer service that is measured first, or that recovers by luck, can keep a place ahead of an older one.
- An overloaded Node.js service can stay down with a full reservation, probably because clients that time out and reconnect add to its work.
