# Measurements after 0.1.0

Release builds on 32-core AMD EPYC virtual machines that ran nothing else, though their hosts have other guests. Every run is listed.

## The burst and admission (simulated hosts)

0.1.0 (a6806c9) and a299680 ran in turn on one machine, each with its own build of the benchmark.

```sh
tailbound lab scale burst --hosts 4000 --seed N
tailbound lab scale api --hosts 4000 --seconds 10 --snapshots 0 --samples 1 --seed N
```

| Commit | Seed | Tasks placed a second | Light: p50, p99, ms | Busy | Unconnected | The leader when busy |
|---|--:|--:|---|---|---|---|
| a6806c9 | 1 | 36,069 | 6.9, 29.0 | 6.4, 36.8 | 5.5, 9.2 | 2.8 cores, 231 MiB |
| a299680 | 1 | 20,941 | 6.9, 44.7 | 8.1, 41.0 | 6.0, 13.3 | 3.2 cores, 297 MiB |
| a6806c9 | 2 | 29,876 | 5.1, 21.4 | 8.8, 45.7 | 6.9, 29.6 | 2.9 cores, 233 MiB |
| a299680 | 2 | 18,804 | 5.6, 22.8 | 8.6, 29.6 | 6.2, 21.9 | 3.1 cores, 294 MiB |
| a6806c9 | 3 | 30,399 | 6.1, 13.6 | 6.2, 23.3 | 6.4, 19.2 | 2.6 cores, 240 MiB |
| a299680 | 3 | 18,190 | 5.6, 13.9 | 9.2, 36.0 | 7.7, 20.0 | 3.1 cores, 296 MiB |
| 7dbf979, alone on another machine | 1 | | 4.5, 9.2 | 5.7, 15.5 | 5.4, 13.6 | |

- **The burst is 38% slower than 0.1.0's**, by the medians, and the ranges are far apart. It was not profiled.
- Admission's ranges overlap, so these runs show no change. A light p99 rests on about 200 requests.
- The first machine was a slow one: 0.1.0 itself [once gave](measurements-of-0.1.0.md#scale) 49,700 tasks a second and p99s of 8 to 10 ms. So the last row is no evidence of a gain.
- **All three `api` runs of a299680 exited with 1.** `tailbound-lab` took the client's `scale` command for its own. No other check failed. 543627e mends it, and the run at 7dbf979 passed.

## The simulator

No seed broke a guarantee. Every failure is one of convergence, of which 0.1.0 had one in 100,000.

| Commit | Seeds | Failed | Which |
|---|---|--:|---|
| a299680 | 0 to 29,999 | **22** | A batch job never finished: 517, 951, 3600, 3621, 4129, 5754, 7064, 7170, 7681, 7734, 8783, 14016, 19115, 22179, 23658, 24519, 25126, 27354, 27932, 28492, 29922. A host lacked a task that the ledger gave it: 10772 |
| 99ed416 | Those 22 | **6** | 517, 5754, 7170, 7734, 8783, 24519 |
| 7dbf979, after the controller's fixes | 0 to 44,999 | **4** | A batch job never finished: 24519, 33625, 36502, 44844 |

Those four are not explained. A change to a core gives seeds a new course, so that 10772 now passes does not show that its cause is gone.

## Offered rates

Three runs of `scripts/capacity-trials target/release/tailbound --seconds 12` at 99ed416, the first of [the present rule](load-tests.md) on a quiet machine.

| Program, p99 target | Offered a second | The sweep's best | Offered over best | The client's p99 at the offer, ms | The test, s |
|---|---|---|---|---|---|
| gunicorn that computes, 50 ms | 262, 324, 244 | 262, 272, 244 | 1.00, **1.19**, 1.00 | 47, **93**, 34 | 68, 54, 51 |
| gunicorn that waits, 50 ms | 340, 360, 336 | 405, 404, 378 | 0.84, 0.89, 0.89 | 28, 32, 31 | 36, 41, 41 |
| Node.js, 25 ms | 365, 335, 347 | 435, 448, 390 | 0.84, **0.75**, 0.89 | 18, 14, 14 | 50, 42, 50 |
| A JVM, 25 ms | 424, 431, 387 | 449, 431, 410 | 0.94, 1.00, 0.94 | 21, 17, 20 | 51, 36, 50 |
| Go, 25 ms | 904, 984, 1,062 | 958, 1,043, 945 | 0.94, 0.94, **1.12** | 16, 24, **39** | 47, 52, 64 |
| nginx, 10 ms | 19,826, 23,388, 18,971 | 25,030, 22,064, 21,316 | **0.79**, **1.06**, 0.89 | 0.8, **15**, 1.1 | 51, 46, 34 |

**Three of 18 offers did not hold**, against five of eleven under the earlier rule. Two more held but were under 80% of the best.

Without a load test, over the same best:

| Program | Low end | High end |
|---|---|---|
| gunicorn that computes | 0.74, **0.52**, 0.76 | 1.94, 1.75, 1.95 |
| gunicorn that waits | 0.86, 0.88, 0.92 | 8.96, 8.64, 9.05 |
| Node.js | 0.92, 0.92, 0.94 | 3.06, 3.00, 3.15 |
| A JVM | **0.67**, 0.76, 0.75 | 4.41, 5.10, 4.93 |
| Go | **0.63**, **0.63**, **0.66** | 2.03, 1.99, 2.12 |
| nginx | **0.66**, **0.67**, **0.64** | 1.66, 1.72, 1.71 |

No low end was above the best. **Eight of 18 were under the 70% aimed for.**

Two earlier runs on an idle machine, whose commits were not recorded here, gave low ends of 0.67 and 0.70, 0.95 and 0.87, 0.88 and **1.07**, 0.55, 0.89 and 0.57, and 0.64 and 0.46, in the table's order.
