# Meeting a disk user at low speed

## The problem

A promise may have one point more bad windows than without batch work: 4 to 6 in ten minutes. A writer that starts at full
speed makes every request of a syncing service late for the 100 to 200 ms until the cut, which breaks a window. Three
writers and two hosts use up the allowance before anything else has gone wrong.

We had ruled out capping newcomers because a host does not know its disk's speed. It need not: a cap can start at an absolute
rate and double until the job stops pressing on it.

## Options

| Option | Result |
|---|---|
| Cap only after the first culprit | One or two bad windows for each host's first writer |
| Slow start beside any service that touches the disk | Not built. A service that writes an access log would slow every writer. A sync writes a page or more for each request and a log line far less, so the test is 1 kB a request |
| Slow start until a tail passes 80%, then one step back (3dc7e03) | `fsync`, four runs of 120 s: 3, 1, 0 and 0 bad seconds |
| **Until 65%, or a steep rise, then three steps back** (4781314) | See [the benchmark](../docs/harvest.md) |
| Slow start for CPU and caches too | Not built. It would tax every job beside every service, and a program's first second says little about its later use of the cache |

80% was meant to give a job with a clean record the same limit as one that starts at full speed. But on a real disk the tail does
not follow the rate. It jumps to the length of one burst as soon as bursts fill 1% of the time, and stays there: 3.5 to 4.6 ms
from 60 to 170 MB/s, against a target of 5. One step back was still on that plateau. Those rates are 1 to 4% of the writer's
speed, so going further back costs about a hundredth of its work.

The price is a band of writers that would take a tail to between 65% and 80% of its target at full speed. They are now capped
and moved, where before they were left alone.

A harmless writer loses about 4 s, once for each host, since later jobs start at the rate that has passed.

## What it does not stop

On cgroup v1 the kernel does not cap buffered writes, and a job can dirty and flush 32 MB within one tick. In two `fleet` runs
the buffered writer was frozen within 3 s, and broke one window in one of them.

A cap cannot split a write. Beside a SQLite service, `dd` with 16 MB blocks still made 12 of 91 seconds bad at 16 to 31 MB/s, where
the older design had frozen it at its first alarm and had 3 in 240. The slow start made that case worse, in two ways: it went
on rising while the floor hid the harm, and it left the writer running. Now two bad windows end a trial, and a writer that is held
to 2% or less is frozen if its victim has two more (285558c).
