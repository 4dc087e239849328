# Harvest beside the earlier releases

Prevention and [rations](placing-by-budget.md) had each been measured only in trial builds, and rations never beside the code that they replaced. These are all the runs behind [the manual's table](../docs/harvest.md#results).
Each series had a fresh 32-CPU AMD EPYC VM to itself, release builds, default settings and seeds that no earlier run had used. The newer benchmark drove every build.

| Series | Build | Scripts, in `tmpbench/` of |
|---|---|---|
| The cell | fd37d92c | 35dbff6b |
| One host | e2d0ca8c | 7eaddd59 |

## The cell

`harbor` on [one machine](local-cell.md), for 80 s a run, in the order run. A service's cell gives its bad windows, then the median second's p99 in ms. The services have about 71, 38, 80, 80 and 78 windows.
"Stolen" is the share of the clients' time that other tenants took. Over 10% makes a run void, by a rule that was fixed beforehand.

| Seed | Policy | Stolen | Harvest | CPU seconds finished | shop (20) | ledger (30) | login (30) | search (5) | assets (5) |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 41 | `alone` | 0.2% | | | 0; 5.6 | 0; 11.4 | 0; 10.9 | 0; 1.5 | 0; 1.1 |
| | fd37d92c | 0.9% | 0.45 | 491 | 2; 9.0 | 9; 20.0 | 13; 18.4 | 0; 2.8 | 0; 2.3 |
| | 273a428 | 1.0% | 0.60 | 816 | 6; 9.8 | 15; 24.9 | 16; 23.3 | 2; 3.3 | 0; 2.2 |
| | fd37d92c, labelled | 0.1% | 0.36 | 345 | 0; 6.6 | 2; 15.1 | 2; 13.6 | 0; 2.2 | 0; 2.0 |
| | `pools=6` | 0.1% | 0.57 | 714 | 9; 9.2 | 11; 16.9 | 22; 17.6 | 20; 2.5 | 0; 2.0 |
| 42 | `pools=6`: void | 33.7% | 0.27 | 337 | 52; 29.0 | 34; 1,010 | 68; 1,004 | 68; 10.0 | 58; 7.4 |
| | fd37d92c, labelled: void | 12.3% | 0.04 | 64 | 7; 9.2 | 17; 24.4 | 20; 18.8 | 29; 2.7 | 12; 2.4 |
| | 273a428 | 1.7% | 0.45 | 486 | 2; 8.2 | 10; 24.4 | 11; 20.9 | 0; 2.7 | 0; 2.6 |
| | fd37d92c | 0.3% | 0.30 | 331 | 2; 7.1 | 3; 16.9 | 6; 16.9 | 0; 2.5 | 0; 2.0 |
| | `alone` | 0.1% | | | 0; 5.5 | 1; 10.5 | 0; 11.2 | 0; 1.4 | 0; 1.0 |
| 43 | 273a428 | 0.7% | 0.60 | 608 | 0; 7.9 | 8; 23.3 | 3; 18.0 | 0; 2.6 | 0; 2.3 |
| | `alone` | 0.1% | | | 0; 5.7 | 0; 10.9 | 1; 11.7 | 0; 1.6 | 0; 1.1 |
| | fd37d92c | 0.5% | 0.48 | 706 | 1; 8.1 | 4; 20.0 | 1; 15.8 | 1; 2.4 | 0; 2.0 |
| | fd37d92c, labelled | 0.2% | 0.44 | 482 | 1; 6.9 | 3; 15.8 | 3; 14.2 | 0; 2.1 | 0; 1.9 |
| | `pools=6` | 0.2% | 0.39 | 498 | 6; 8.8 | 8; 18.8 | 17; 17.6 | 11; 2.8 | 0; 2.0 |

- **Rations trade work for windows.** They cut bad windows from 73 to 42, and finished work from 1,910 to 1,528 CPU seconds. The runs of 273a428 also had a little more time stolen.
- **They act late.** With seeds 41 and 42, 21 tasks were running after 5 s, and 8 or 9 after 35 s. A shrinking ration stops no task, and 273a428 ran 25 to 36 throughout.
- **`score-cell` gives a higher harvest over all seeds than the mean of the runs:** 0.51, and 0.60 for 273a428. It adds up each kind's work before it caps that kind at 1. The manual gives each run.
- 6a8d3c5 was not run on the cell. No result was wrong.

### The machine label

Hosts with the same `machine` label shared one ration. That silently changed placement for anyone who already had such a label, as the lab's own benchmark of spans does.

| Over the two valid seeds | Bad windows | CPU seconds finished | Promises broken |
|---|---|--:|---|
| Without the label | 24 and 7 | 1,197 | `shop`, `ledger`, `login` |
| With it | 4 and 7 | 827 | `ledger`, `login` |

**It was removed** in 3e2b0991. The other option was a name that nobody has by accident. It did lower every median tail, and it saved windows with one seed. But it cost 31% of the work, and the cell still did not hold.
Both times that other tenants disturbed a labelled run, harvest collapsed, to 0.07 and 0.04, since no replica was left without batch neighbours to show that the trouble was the service's own.

### Work that stayed queued

In the planner's model, two hosts had eight cores each, and one ran a service near its target. Of 14 best-effort replicas, 4 to 6 were still queued after 900 s, beside idle CPUs.
The full host counted as a prospect because a job's first task may crowd it, though later ones may not. Since 9743acba such replicas go beyond the ration, and their host throttles them.

Batch tasks that never end still wait in this way. Letting them through would also lift the ration from every job whose first tasks take over a minute.

## One host

docs/harvest.md of 39a60e16 has the method. Lists are for the seeds 51, 52 and 53. Windows pool 1,000 requests, and the runs with no batch work had no bad one.
"First" counts the runs whose first second was bad. The last column has each job's work as a percentage of its work under `static`, in the scenario's order.

| Scenario, targets and windows | Policy | Bad windows | First | Holds | Harvest | Work |
|---|---|---|--:|---|---|---|
| `real-kept-syncs`; 7.2 ms; 51 | e2d0ca8c | 3, 2, 1 | 0 | No | 0.35, 0.38, 0.38 | 2, 1, 2; 75, 82, 101 |
|  | 273a428 | 1, 1, 1 | 0 | No | 0.42, 0.48, 0.40 | 0, 1, 1; 93, 103, 108 |
|  | 6a8d3c5 | 1, 1, 1 | 3 | No | 0.45, 0.49, 0.36 | 3, 2, 1; 96, 104, 97 |
|  | `caps` | 1, 0, 0 | 0 | No | 0.47, 0.50, 0.50 | 1, 1, 1; 104, 109, 138 |
|  | `floor` | 17, 17, 17 | 3 | No | 0.49, 0.50, 0.45 | 57, 59, 64; 47, 48, 52 |
|  | `static` | 17, 17, 17 | 3 | No | 0.95, 0.94, 0.77 |  |
| The same at 250 a second; 13.2 ms; 21 | e2d0ca8c | 0, 0, 0 | 0 | Yes | 0.49, 0.50, 0.50 | 19, 23, 24; 84, 85, 95 |
|  | 273a428 | 2, 1, 1 | 0 | No | 0.43, 0.49, 0.37 | 5, 1, 5; 86, 104, 84 |
|  | 6a8d3c5 | 2, 2, 2 | 3 | No | 0.42, 0.41, 0.37 | 5, 5, 5; 84, 84, 84 |
|  | `caps` | 7, 7, 7 | 3 | No | 0.95, 0.96, 0.89 | 95, 105, 105; 103, 101, 104 |
|  | `floor` | 7, 7, 7 | 3 | No | 0.66, 0.65, 0.61 | 82, 85, 86; 55, 53, 57 |
|  | `static` | 7, 7, 7 | 3 | No | 0.96, 0.94, 0.85 |  |
| `real-kept-stream`; 5.7 and 29 ms; 113 | e2d0ca8c | 4, 1, 2 | 2 | No | 0.33, 0.37, 0.28 | 0, 0, 0; 58, 50, 38; 56, 71, 62 |
|  | 273a428 | 4, 4, 3 | 3 | No | 0.26, 0.41, 0.32 | 0, 0, 0; 34, 65, 41; 56, 71, 75 |
|  | 6a8d3c5 | 1, 2, 2 | 3 | No | 0.40, 0.47, 0.41 | 0, 0, 0; 71, 82, 78; 67, 71, 69 |
|  | `caps` | 10, 10, 10 | 3 | No | 0.91, 0.96, 0.90 | 100, 100, 108; 100, 108, 108; 100, 112, 106 |
|  | `floor` | 10, 10, 10 | 3 | No | 0.54, 0.54, 0.53 | 64, 64, 69; 53, 55, 59; 50, 59, 62 |
|  | `static` | 10, 12, 10 | 3 | No | 0.91, 0.91, 0.84 |  |
| `real-kept-roomy`; 42, 14 and 29 ms; 84 | e2d0ca8c | 0, 0, 0 | 0 | Yes | 0.86, 0.98, 0.88 | 105, 113, 124; 106, 116, 120; 101, 104, 107 |
|  | 273a428 | 0, 0, 0 | 0 | Yes | 0.82, 0.99, 0.92 | 94, 116, 126; 106, 123, 127; 97, 110, 115 |
|  | 6a8d3c5 | 0, 0, 0 | 0 | Yes | 0.85, 1.00, 0.83 | 102, 123, 113; 106, 123, 114; 100, 106, 106 |
|  | `caps` | 0, 0, 0 | 0 | Yes | 0.83, 0.97, 0.86 | 99, 112, 114; 101, 109, 124; 101, 103, 107 |
|  | `floor` | 0, 0, 0 | 0 | Yes | 0.95, 0.98, 0.95 | 114, 114, 132; 120, 120, 134; 111, 105, 113 |
|  | `static` | 0, 0, 0 | 0 | Yes | 0.83, 0.90, 0.75 |  |
| `real-kept-tight`; 7.4 ms; 30 | e2d0ca8c | 3, 1, 1 | 2 | No | 0.34, 0.82, 0.75 | 0, 93, 79; 78, 81, 96 |
|  | 273a428 | 1, 1, 1 | 1 | No | 0.40, 0.91, 0.75 | 7, 94, 83; 84, 100, 90 |
|  | 6a8d3c5 | 1, 1, 2 | 0 | No | 0.95, 0.94, 0.89 | 97, 103, 103; 104, 107, 107 |
|  | `caps` | 4, 1, 3 | 1 | No | 0.96, 0.97, 0.91 | 96, 101, 102; 107, 115, 112 |
|  | `floor` | 1, 2, 1 | 0 | No | 0.98, 0.94, 0.92 | 101, 103, 103; 110, 108, 116 |
|  | `static` | 3, 4, 5 | 1 | No | 0.93, 0.91, 0.86 |  |
| `real-many`; 262 | e2d0ca8c | 0, 0, 12 | 0 | | | 79, 65, 49; 81, 77, 52; 86, 74, 52; 82, 71, 54; 88, 81, 61 |
| | 273a428 | 0, 0, 1 | 0 | | | 108, 83, 77; 116, 87, 78; 102, 88, 73; 112, 87, 81; 101, 88, 82 |
| | 6a8d3c5 | 0, 0 | 0 | | | 100, 89; 107, 89; 104, 94; 107, 91; 97, 91 |
| | `static` | 1, 0, 4 | 0 | | | |

`real-many` had no run without batch work, so it has no verdict. Time ran out during 6a8d3c5's third run.

| e2d0ca8c for 600 s, seed 54 | Bad windows | Holds | Harvest | Each job's |
|---|--:|---|--:|---|
| `real-kept-syncs` | 2 of 243 | Yes | 0.50 | 0.00, 1.00 |
| The same at 250 a second | 0 of 107 | Yes | 0.61 | 0.26, 0.96 |
| `real-kept-stream` | 1 of 555 | Yes | 0.60 | 0.00, 0.79, 1.00 |
| `real-kept-roomy` | 0 of 440 | Yes | 1.00 | 1.00, 1.00, 1.00 |
| `real-kept-tight` | 6 of 155 | No | 0.41 | 0.55, 0.27 |

- **`real-many` got worse,** by 15 to 31% of 273a428's work. The cause was not traced.
- **Paced writeback is the one clear gain,** and only on the modelled disk. On the VM's disk the new build again had more bad windows than the old.
- **`static` is a noisy yardstick.** Other tenants took 0.9 cores during one of its runs, and at most 0.07 during any other policy's. That flatters every share of its work.
- **`caps` missed `real-kept-syncs` by one window.** Had it held, its mean score would equal Tailbound's.
- `real-kept-flushes` and `real-kept-wide`, which earlier builds did not hold, were left out for lack of CPUs.
- One teardown in `real-kept-syncs` could not remove a busy cgroup. Which build's it was, and whether a writer outlived it, was not recorded.
