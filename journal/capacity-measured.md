# The capacity model, measured

These are all the trials of [the second release](../docs/performance.md#the-measured-build), each alone on an 8-core AMD EPYC virtual machine. They have not been repeated on this release. The CPU time of
one request varies there by a tenth and more within a minute, with other guests' load.

## Offered rates

`lab capacity --seconds 12` gives a program two CPUs; `scripts/capacity-trials` has the six programs' commands. An open-loop client on two
others sends the offered rate, and then sweeps in steps of 6%, until two misses in a row, for the best rate whose p99 meets the target. Figures are over that best,
one for each trial. Those without a load test follow a minute at a quarter of the best rate.

| Program, p99 target | Offered after a load test | Low end without a test | High end without a test |
|---|---|---|---|
| gunicorn, two workers that compute, 50 ms | 0.89, 1.00, 0.94 | 0.93, 0.89, 0.86 | 1.5-1.7 |
| gunicorn, four workers that wait, 50 ms | 0.89, 0.94, 0.94 | 0.89, 0.94, 0.93 | 5-11 |
| Node.js, 25 ms | 0.89, **0.79**, 0.89 | 0.81, 0.75, 0.83 | 2.2-3.0 |
| A JVM, four threads, 25 ms | **0.56**, 1.00, **refused** | **0.43**, **0.60** | 3.5-4.7 |
| Go, uneven requests, 25 ms | 1.00, 0.84, **0.75** | **0.51**, **0.48**, **0.50** | 1.0-1.2 |
| nginx, 10 ms | **0.79**, 0.89, 0.89 | **0.48**, **0.53**, **0.43** | 1.4-2.0 |

All 17 offers held for the client, and **four were under 80% of the best**. One JVM's test offered 106 requests a second, so its promise of 200
was refused and no sweep followed: in a task's default memory its collector's pauses are near its target at any rate. A test took 66 to 77 s.

Without a test the estimate was never too high, and **over 30% too low in 8 of 17**. Give Go, nginx and JVM services a load test.

## Packing

`lab packing --load-test --declare varied --seconds 20` submits services that declare a quarter to four times their use to a host of four CPUs,
until one is refused or fails its test, and then drives them all. A service holds if its client's p99 is under 25 ms, overall and in 19 seconds of 20.
The best packing is the most that hold as plain processes. Cells give admitted/held/best, for each run.

The build that was measured filled hosts too far. The headroom beside load-tested services was raised after it, and the last column has that change.

| Request, and rate a second | The measured build | With more headroom |
|---|---|---|
| 0.3 ms, 1,100, all different programs (`--distinct`) | | **7**/7/9 |
| 0.5 ms, 800, all different | 7/**0**/7, 7/7/7 | 6/6/7 |
| 1.5 ms, 250 | | 6/6/7 |
| 2 ms, 220 | 6/**2**/7, 6/6/6 | 5/5/6 |
| Go, 350, all different | **6**/6/8, 6/6/6 | |
| Node.js, 200, all different | 10/**0**/9 | 10/10/10 |

`lab packing --declare 0.25x --distinct --traffic some --seconds 40` has no load tests. Every third service gets its traffic until it is `holding`, the host is filled with
idle ones, and then all get theirs. In five runs, all 20 that had held kept their whole reservations, and 16 held by that measure.
In three runs **the last to have held was late for the first 6 to 8 s** of the overload. One more service had 3 bad seconds of 40.

## A lost host

`lab host-loss --seconds 40` lets three replicas that declare 0.25 cores learn their size on three hosts of two CPUs. It gives the rest of each host to a reserved job that never idles,
and kills one host under the promised rate. There is no room for a replacement. The client lost requests in the 2 s until the endpoint was withdrawn; figures are from 5 s on, against a p99 of 25 ms.

| Program, and rate a second | Cores used with three hosts; reserved | p99 after the loss | Bad seconds of 40 |
|---|---|---|---|
| 0.5 ms, 2,800 | 0.7; 1.1 | 6, 8 ms | 0, 1 |
| Node.js, 600 | 0.4; 0.6-0.7 | 9, 11 ms | 0, 0 |
| Go, 1,300 | 0.6; 1.0 | 11, 19, 14 ms | 0, **4**, 1 |
