# Fleet time on a starved host

**Problem.** Hosts cut their windows by the servers' clocks, so that a host with a wrong clock cannot smear a spike over the wrong
seconds. Twice, hosts with *right* clocks put spans in the second before their own: 8 spans in a fault run, and a few hundred a window in
a [run of 4,000 agents](forty-million-spans.md) on saturated machines.

**The clue** was which spans moved. The sources end their spans 100 to 900 ms into a second, and the 8 had ended at 100 to 113 ms. So
one host took fleet time to be 113 ms earlier than it was, just past the 100 ms within which it trusts its own clock. The error was
always backward, which is what a delay does: a beacon that is read 113 ms late says that the fleet is 113 ms behind. A thread that
waits between reading two clocks has the same effect. The fault run's record cannot tell these two apart.

## Options

| Option | Outcome |
|---|---|
| The least delayed beacon of the last 2 to 4 s | The first design, which gave the wrong windows among 4,000 agents |
| The same over 30 to 60 s, and both clocks read again until they are within 200 µs (c48c5a8) | We thought that this had fixed it. It moved spans again under heavier load; see below |
| Trust the host's clock within a wider margin, such as 5 s | Not built. Beacons have been 19 s late, and a clock that is 4 s wrong would go uncorrected |
| Measure every offset by round trips, as NTP does | Not built. Three more answers a second for every host, and a starved host's delays are all on one leg, so the midpoint is wrong too |
| **Follow beacons forward at once, and back only on proof (09d5ed0)** | Chosen |

A beacon is a lower bound on a server's clock, and a question with its answer is an upper bound. Delay loosens either bound, but cannot
make it false. A host whose beacons suggest a step back keeps its mapping and asks, until the upper bound rules its mapping out or the
beacons catch up. A healthy fleet sends no questions. A host whose clock is really ahead needs one round trip more to find out.

## On an overloaded machine

`lab scale spans --local 30 --tasks 120 --rate 600000` on a VM with 2 cores, which also ran the servers and relays, beside busy loops
for about 100 s. Dev profile. Each window is read once from each of three servers, `--lag` seconds after it.

| Busy loops | `--lag` | Before | After |
|---|---|---|---|
| 150 | 60 | 600 of 600 exact | 600 of 600 |
| 250 | 70 | 720 of 720 | 720 of 720 |
| 500 | 70 | **Four seconds in a row off by +35, +11, -8 and -38**, at every server | 720 of 720; and in a second run 719, with one reading short and marked that the other servers had whole a moment later |
| 700 | 70 | | 141 readings short and marked, and none too high. Some were taken while the overload lasted |
| 700 | 200 | | 720 of 720, with a host's data up to 69 s old on the way |

**A wrong guess:** that a saturated machine is enough to show the fault. At 75 and 125 runnable threads a core the old code was exact.
It takes a host that reads *every* beacon late for half a minute. The simulated fleet shows it at once with a fixed delay, and that is
the test.

## Drift

**Problem.** In the next large run the machines' clocks had drifted to between 105 ms behind the median server and 103 ms ahead. A host
began to correct its spans at 100 ms, by its estimate of the offset. So a few spans at each edge of a second went to the neighbouring
window, and a host at 100 ms changed its mind with every beacon. A user who compares a window with the spans' own timestamps sees a wrong count.

| Option | Outcome |
|---|---|
| Synchronise the clocks, or keep the benchmark's spans further from the edges | Mends the benchmark and not the product |
| The same correction, from 500 ms on | Not built. It moves the threshold, and beyond it each change of the estimate by 2 ms still moves spans |
| Never correct | Not built. A host that is minutes out would report a spike in the wrong minute, or in the future |
| **Correct by whole seconds: to the nearest, once 750 ms out** | Chosen. An estimate is now only ever compared with a threshold, and is never added to a timestamp |

The price is phase. A host's second may begin up to 750 ms from the fleet's, where it was 100 ms. Ages come from echoed beacons and the
floor from the host's own windows, so neither changes. After a step of a host's clock that is not whole seconds, one of its windows is up
to half a second longer or shorter; the whole seconds are undone before any beacon could confirm the step.

In the simulated fleet, a clock that wandered by 80 ms around an offset of 2 s changed its correction at each of 20 readings. Now, at every
offset from -2 to 2 s in steps of 50 ms, it changes at most once.

**What remains.** A host whose own clock is wrong has only beacons to go by. If it has never had a timely one, its windows are
early by the least delay, to the nearest second.

## A cluster's only server

A cluster's only server checks its clock against the top relays'. If they are over 5 s apart, the majority wins. With one relay, the clock that has not stepped wins, which
after a start is the one nearer to the server's last record. A server that starts over a minute from that record waits up to 4 s for a relay, and then goes by its own clock.

Servers learn each other's clocks through the relays, or directly while those are away or slow. An agent that restarts goes on from its last one's fleet time until it hears a server.
