# Sizing and placing services for full hosts

## The problem

On `harbor`, [the two services that cannot be hedged broke](fair-cell-benchmark.md). The old rule widened a service only once its ration was small, so after the harm. It narrowed it again while batch work was queued.
`ledger`, which syncs, spread over 6 of 8 hosts, and writers ran beside it. A breach beside batch work could be stored as the program's own limit, and then refuse promises for a day.

A model made the runs below, on 32-CPU AMD EPYC VMs.

## The best layout

Layouts were forced by switches that were never merged. Each row is **one run** of 42 s with seed 1, and has 181 windows. Rations and the hosts' search were off. A service's cell is its p99 in ms, and its late requests.
The targets were 12.8 ms for `shop` and `login`, and 14.8 ms for `ledger`. "Wide" is `max_replicas` of those three, from 10 s before the batch work.

| Layout | Stolen | Bad windows | Finished CPU s | `shop` | `ledger` | `login` |
|---|--:|--:|--:|---|---|---|
| No batch work, declared replicas | 1.0% | 3 | | 7.4, 0.06% | 10.5, 0.16% | 8.8, 0.21% |
| No batch work, wide | 0.5% | 0 | | 6.6, 0.05% | 7.2, 0.00% | 5.7, 0.00% |
| No widening for batch work | 0.2% | 22 | 167 | 9.4, 0.49% | 16.1, 1.38% | 12.2, 0.88% |
| The first rule, when batch work comes | 0.0% | 9 | 254 | 9.8, 0.84% | 18.4, 1.38% | 8.6, 0.74% |
| Wide, with two hosts left for writers | 0.3% | 7 | 190 | 7.7, 0.09% | 14.2, 0.83% | 7.1, 0.01% |
| Wide, `ledger` by itself on three hosts | 1.8% | 18 | 145 | 10.2, 0.36% | 20.9, 2.26% | 9.6, 0.16% |
| The same, with one task on each of those | 0.2% | 4 | 149 | 9.6, 0.24% | 11.9, 0.38% | 8.8, 0.07% |
| Wide, with two tasks on each of `ledger`'s six hosts | 0.0% | 3 | 231 | 8.2, 0.12% | 12.7, 0.56% | 7.6, 0.01% |

In the fourth row, one stall of the whole cell made a bad window for each of the five services.

- **Widening is worth most:** 22 bad windows became 7 to 9, and more work finished, since fewer floors fired.
- **No layout held `ledger`.** I expected that keeping writers away would. With no writer on any of its hosts it was still late for 0.77% of its requests there, evenly on all six.
- **Hosts of its own did not help it,** and crowded the others. The fewer tasks ran beside it, the better it did.
- **The cause was the agent.** `ledger` was as late with all batch work frozen. An agent read `/proc/locks` four times a second whenever it had both a service and a batch task. That blocks every `fcntl` lock on the machine, and SQLite takes several for each request.
  On a busy machine, eight more such readers raised the time for which a bare locking loop was blocked from 47 to 114 ms in 3 s.
  On `harbor`, in one run each, `ledger` was late for 1.97% of its requests with those reads and 0.38% without. Every row above with batch work had them, so the layouts deserve another look.

## One function

`reconcile/width.rs` gives the most replicas that traffic, the promise or full hosts need. `autoscale.rs` adds at once and removes slowly. It replaces `add_slack`, `meet_surge` and the two formulas for slack.
The CPU of a new replica still has three sources: a load test, a twin, and the median of the measured replicas. Canaries still keep their own count of places.

For full hosts, the measured tail is split into the wait for the replica's own workers and the rest. The first comes from the queueing formula at the slowed cost. The rest is multiplied by the slowdown twice over, since requests took 1.4 times the CPU on a full cell and tails doubled.

| Option | Result |
|---|---|
| Size for the present traffic, with the tail at 70% of the target | The fourth row. Batch work came in the daily trough, so `shop` never widened, and the others took two steps 20 s apart |
| **Size for the promised rate, with the tail at 50%** | Chosen. The rate is at most twice the traffic, since light traffic makes requests look dear |
| Widen with no batch work in sight | Not built. It spares a cold start under load, but every tight service would always have `max_replicas` |
| Take the slowdown out of reservations | Not built. A replica that uses more than it reserved loses CPU weight, so the reservation must cover a full host. Only the model's low end, which refuses promises and moves replicas, leaves it out |

## Writers

Four gaps let writers reach a service that syncs. In the fourth row they ran on four of its six hosts. The gains of the fixes were not measured apart.

| Gap | Fix |
|---|---|
| An added replica took the emptiest host, which was one that bore writers | It goes beside other such services, two to a host, before it takes another. My first rule kept only a quarter of the hosts, which left floors on the other three quarters |
| A new replica counted as tolerant until it was seen to sync | It counts as its job's oldest replica does |
| A new program that shared most words with harmless ones, such as a wrapper and its `env`, was taken to be harmless | It counts as unknown until it has been measured itself. If the tolerant hosts are full, one task shares one of them |
| Seconds at 99% of the target counted as proof that a service bears writers | Only seconds under 75% do |

## Against 39a60e16

`harbor`, with runs of 40 s and one calibration. The new build had this sizing, no rations and fewer reads of `/proc/locks`. It also had a trial of pacing writers across hosts, so it is not exactly any release.
Runs this short cut off most of the work, and weigh the first seconds heavily. The rivals ran with seed 1 only.

| Policy | Bad windows, of about 172 | Finished CPU s | `ledger`'s bad windows | The other four's |
|---|--:|--:|--:|--:|
| The new build | 18, 12, 23 | 104, 126, 101 | 4, 2, 3 | 14, 10, 20 |
| 39a60e16 | 18, 12, 14 | 70, 22, 27 | 9, 12, 11 | 9, 0, 3 |
| No batch work | 1 | | 0 | 1 |
| Separate pools, six hosts for the services | 1 | 164 | 0 | 1 |
| Labels | Void: the clients lagged | | | |

**The new build finishes 2.8 times the work, and holds no promise.** Separate pools beat it on both counts. `ledger` improved, and the other four got worse.

- Most of their bad seconds hit several services at once, two or three times a run, hedged ones included. That points at something shared: the gateway, the kernel or the machine. It was not traced. One run of 39a60e16 had such a second too.
- The rest came in the first 4 s, when about ten added replicas start beside the first batch tasks. In seed 3, `login`'s p99 over the whole run was 685 ms. Starting replicas at a low CPU weight, or holding batch work back until they are warm, was not tried.
- Some services still widened 2 to 3 s after the batch work came, and in seed 3 `ledger` took two steps.

### A repeat that was void

A repeat with the merged build, 2337c599, and runs of 60 s had a void calibration, with own p99s of 8 to 20 times the usual. So all ten of its runs are void: three of each build, three of `pools=6` and one of `idle`.
The new build finished 124, 234 and 192 CPU seconds, and 39a60e16 137, 105 and 396. Other tenants took 4 to 28% of the hosts' time, and the luckier build finished more in two pairs of three. So the gain above is not confirmed.
