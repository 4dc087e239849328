# Holding with a host lost

## The problem

Three replicas or more are sized for the traffic that a lost host leaves them, but only the planner's tests said so. A reservation matters only on a full host, so `lab host-loss` lets three replicas
learn their size, gives the rest of each host to a reserved job that never idles, and kills one host under the promised rate. Hosts have two CPUs of an 8-core VM.

The lab's service and Node.js held at once. Go, whose requests vary as much as their mean, did not. It had reserved about a core and used 0.8.

## The options

Each figure is one run of 40 s after the loss, against a p99 of 25 ms.

| Design | p99, ms | Bad seconds |
|---|---|---|
| As it was | 30, 28, 29, 27, 23 | 30 to 70% |
| Headroom counts reserved work, and not the lost host's share (9255c00, ecbe9ec) | 30, 26 | 60, 38% |
| An overrunning reserved job is marked idle | 25, 22 | 23, 23% |
| **Both** (3ad018c) | 17, 18 | 3, 8% |

Neither works alone. The kernel leaves a thread that never sleeps a CPU of its own however little it weighs, so Go's threads queued on the other one. Marking it idle mends that, but
only while it overruns, and a job that may reserve all the rest is owed nearly a whole CPU. With headroom it is owed less, and stays behind.

The trial builds marked every reserved job that overran. What was kept marks only one that stays busy, and never one that a promise waits for: the kernel wakes services on the CPU of an idle task, which would slow their own database.
We did not measure that harm. The price of the headroom is about a fifth of a core on each such host.

Sizing each replica for its own queue was not built. It would reserve that idle CPU for every service, where a host's services can share it.

## Wrong guesses

- That the size was too small. It was a quarter above the use.
- That counting reserved work in the headroom would do. The share for a lost host passed for slack, so it kept nothing free. Three of the first row's runs had that change.

## On the frozen build

On f18a4a8 all [seven runs](capacity-measured.md#a-lost-host) met their p99. One of Go's three had 4 bad seconds of 40, where the trial allows 2.
