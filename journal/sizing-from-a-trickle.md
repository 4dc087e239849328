# Sizing from a trickle

## The problem

A new service usually has a little traffic long before it has its promised rate. Its CPU must then be multiplied by twenty or so, and every
error with it. Too low breaks all the promises on a host, and too high wastes room.

## The first designs

Services declared half of their need, and got 5% of their promised traffic while others were submitted.

| Design | Admitted | Held |
|---|---|---|
| Extrapolate, taking a request under load to cost 60% of one in a trickle | 8 | No: every window was bad |
| Also start a twin of a grown service at its size | 7 | No: 23% of windows were bad |
| Also take 80% | 6 | Yes, and 7 did not |

The eighth service had slipped, at its declared size, into the room that the others' growth had left. We dropped the idea of a regression of CPU
on rate, thinking that a steady trickle has no slope to fit.

A share is the wrong shape, since what load saves is wake-ups and exports, which a 5 ms request hardly notices. The
saving became 150 µs a request, and at most 30%. With 100 µs a trickle sized a service at 0.70 cores and its full load at
0.60, on a busy workstation.

Reading the code again showed that a start-up could pass for idle use, if traffic began as soon as the task was ready. A
trickle then looked free, and would have shrunk the service and its twins. Idle now takes two steady windows (955a787).

That met the packing mark in 2 runs of 6. One estimate came out a fifth too low and broke ten services, and an fsync service got 8 places of 15.

## What light traffic really costs

So we measured seven programs on one 4-core host of a busy workstation, each second, at 5% of their rates for 30 s and at 100% for 20 s.
Figures are µs of CPU a request, with idle use taken off the trickle's. The fit is the slope of CPU over requests in the trickle's windows, with its standard error.

| Program | Trickle | Its median span | Its fit | Wake-ups a request | Full load | Trickle over full load |
|---|--:|--:|--:|--:|--:|--:|
| 0.1 ms | 260 | 123 | 210 ± 27 | 1.2 | 175 | 1.5 |
| 0.5 ms | 824 | 613 | 757 ± 27 | 1.7 | 672 | 1.2 |
| 2 ms | 2,760 | 2,452 | 2,764 ± 57 | 3.0 | 2,512 | 1.1 |
| 0.1 ms and an fsync | 575 | 925 | 492 ± 29 | 4.4 | 317 | 1.8 |
| A walk through a cached table | 4,310 | 4,595 | 2,913 ± 774 | 1.9 | 1,448 | 3.0 |
| Flask under gunicorn | 7,050 | 3,467 | 6,079 ± 301 | 12.3 | 4,500 | 1.6 |
| Node.js | 2,700 | 1,337 | 1,559 ± 479 | 1.9 | 1,053 | 2.6 |

A trickle was never too low: the estimate that broke had *subtracted* a saving that was not there. And no one correction covers 1.1 to 3.

| Option | On this table | Verdict |
|---|---|---|
| A fixed 150 µs | Right for 0.5 ms here, and not on a VM with cheaper wake-ups | It describes a machine |
| A price for each wake-up | 60 to 140 µs for the compiled programs that compute or sync, 200 to 700 for the interpreters | The same flaw |
| A power law, with its exponent from the fit | Within a quarter for five programs | The fit's error is raised to a power too: 15 to 55% either way. Unsafe |
| A low quantile of the spans, as the warm cost | Not tried | Real requests differ, so the cheapest says little |
| Believe the declaration while the trickle does not refute it | Would spare honest Node.js owners | Also spares one who declares 60% of the truth. Not built |
| **Two thirds of the CPU outside the span** | Load saved 62, 72, 80 and 71% of it for the three that compute and for gunicorn | Built (e1bfaa9). Its error is bounded by something measured on that host |
| **The fit, as an upper bound** | Removes timers and exports, which cost the same at any rate | Built (1bd221d). Believed down to half, since it also hides work that is put off |

Poisson arrivals do give a slope; we had been wrong about that. It needs each window's own CPU, where the digest had carried a running mean.
The fit also lets a service be sized that was never seen idle, as most real ones are not.

A span that waits hides what lies outside it, so those keep a constant: 60 µs, or 250 µs with a sync. The second is fitted to these
machines, and on one with cheap syncs it could be up to 40% too low. We know of no better measure.

Against the size that its use alone at full load calls for, a trickle then gave 1.01 times for 0.5 ms, 1.09 for 0.1 ms, 1.3 for gunicorn and
2.2 for Node.js (3 without the fit), in single runs. The last is a cold compiler and cold caches, which nothing in a trickle reveals. We leave it
high, and correct it 45 s after real traffic comes. For the same reason the figures of a busy day outlast the night.

## What it did for packing

It traded one miss for another. No run with a trickle broke for want of CPU, where one of six had. But on the final program a trickle admitted 6 of a best 8, and the mix 5 of 8,
so both missed the mark. An estimate a tenth high, sized to be 85% full, against a sweep that fills the CPUs, leaves 75%. Sizing a trickle's estimate fuller would close that gap, and remove the
margin that the broken run lacked. We left it. The fsync service was not run again on a quiet disk.

On a busy workstation, with builds between e1bfaa9 and cd7557a, a trickle admitted 5 of the 0.5 ms service where 6 fitted, 4 and 5 of gunicorn, and 2 and 3 of Node.js. All held. One mix of five had a
bad window in 15, in its fsync service.

## Counting the right requests

Under overload some estimates were three times too high. An exporter that waits for the CPU sends its spans after their window has been
reported, so the CPU was divided by too few requests. The host now reports only a window that later spans have passed. Our first version
repeated that window while the exporter was stuck, and was worse: 2.39 cores for a need of 0.6. Each is now sent once, and a task that comes out of
an overload is measured afresh.
