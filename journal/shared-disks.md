# Hosts that share a disk

## The problem

With `--shared-disk`, writers on one host break `ledger` and `shop` on the others. Their hosts then throttle their own jobs in vain, and leave 40% of the CPUs idle.
[An earlier trial](full-cell-ablation.md#harm-from-another-host-built-and-not-shipped) gave each host's writers a fifth of the disk's time, and ended no bad windows. Four such hosts keep the disk busy.

## The design

The leader caps the disk use of every host's batch work, and [raises that cap by steps](../docs/protection.md#hosts-that-share-a-disk).

| Choice | Why |
|---|---|
| A cap in bytes, from 4 MB/s, with paced flushes | The kernel writes a 2 MB folio whole, so only their number can be limited. A freeze was not tried, since it shows nothing about what is borne |
| The cap doubles, and is not lifted at once | Each trial then costs mild harm, and finds a rate |
| A host takes one writer, and the CPU that its cap frees counts as idle | Capped writers hardly end, so they would fill every place. This was not measured apart |
| A second in which most other services are late too does not count | The gateway's stalls hit them all |
| Trouble under the lowest cap lifts it, to see whether that is worse | Without this, a model service with 5 bad seconds in every 30 kept writers at 4% for good |

## Results

`harbor --shared-disk` at twice each service's own p99, in release builds on 32-CPU AMD EPYC VMs with cgroup v1. A model made the runs, **one for each row**, with a calibration of 20 s.
Work is in CPU seconds, and includes the units of unfinished tasks. The harmless kinds are `compile`, `compress`, `sort` and `matrix`.

| Run | Shield | Work a second | Harmless kinds | Writers | Floor on | `ledger`'s p99, bad windows | `shop`'s | The other three's |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Seed 1, 80 s | None | 3.1 | 3.0 | 0.11 | 63% | 282 ms, 23 of 39 | 24 ms, 39 of 76 | 3 of 238 |
| Seed 1, 80 s | **As shipped** | 7.8 | 7.6 | 0.21 | 21% | 16 ms, 9 of 39 | 10 ms, 13 of 76 | 13 of 238 |
| Seed 3, 120 s | As shipped | 3.9 | 3.7 | 0.27 | 49% | 17 ms, 23 of 57 | 13 ms, 43 of 104 | 5 of 357 |
| Seed 2, 40 s | None | 3.5 | 3.4 | 0.18 | 55% | 80 ms, 10 of 19 | 19 ms, 13 of 34 | 3 of 118 |
| Seed 2, 90 s | The first rule | 5.4 | 5.0 | 0.33 | 31% | 24 ms, 15 of 44 | 13 ms, 17 of 81 | 15 of 267 |

**With seed 1 the shield gave 2.5 times the work and a third of the two services' bad windows. With seed 3 it hardly stood. The promises held in neither.**
Seed 3 ran on a later development build, with a changed gateway, that also gave starting replicas idle priority and kept the gateway off the clients' CPU. The others ran on 95cca7e7 with the changes here.

- In the second row the cap came at second 10, rose to 32 MB/s, and fell to 8 at second 36. After that `ledger` had one bad window and `shop` two.
- **With seed 3 the shield was dismissed twice,** at seconds 23 and 65, and stayed only from second 105. Each time it stood for exactly 4 s, which only one rule does: the trouble seemed to have ended before the cap could act.
  That rule misreads harm that comes every few seconds, and 36 s of rest follow. The seeded test has no gap of over 4 s, so it missed this. Letting every case run its first term, and comparing with the ten seconds that opened it, is the next thing to try.
- Finding the rate took about 20 bad windows, and a run of five minutes allows each service about two. Starting every cell's writers from the lowest cap would spare the first of those, at a cost to cells that share nothing. It was not tried.
- The other three services had more bad windows on the fuller cell, mostly in seconds when all were late together.
- The first rule needed two bad seconds in five. Harm then came about every 5 s, so the cap rose to 256 MB/s and settled at 64, which was too high. It now takes two in ten, and one bad second delays the next step.
