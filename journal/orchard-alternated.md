# Does 0.6.0 hold less well than 0.5.0?

## The problem

In one run each, 856de38c had 38 bad windows of 189 on `orchard`, and release 0.5.0 (39a60e16) had 2. The newer build ran first, with 1.5% of the hosts' time stolen against 0.2%.
Rations had been [deleted](full-cell-ablation.md#rations-are-deleted) on the evidence of `harbor` alone, so this could have been a regression.

A model made the runs below, on three 32-CPU AMD EPYC VMs with cgroup v1. Each is of 60 s, in release builds. "New" is 082facc4. **`orchard` has been traced since, so it is no longer held out.**

## Every run, in order

The targets were 8.2 to 8.4 ms for `pages`, and 6.6 to 6.8 ms for `signer`. The third VM used the second's targets. Each run has 182 to 189 windows.

| VM | Build | Seed | Stolen | Bad windows | Finished CPU s | `pages`' p99, ms | `signer`'s | Throttles |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.5.0 | 1 | 0.4% | 16 | 197 | 7.4 | 5.6 | 39 |
| 1 | **New** | 1 | 0.2% | 6 | 197 | 6.9 | 5.2 | 28 |
| 1 | **New** | 2 | 0.1% | 2 | 288 | 6.6 | 5.3 | 6 |
| 1 | 0.5.0 | 2 | 0.1% | 0 | 281 | 5.7 | 4.3 | 1 |
| 1 | 0.5.0 | 3 | 0.0% | 0 | 253 | 5.7 | 4.4 | 2 |
| 1 | **New** | 3 | 0.2% | 10 | 250 | 7.2 | 5.6 | 27 |
| 2 | New, with three rules for CPU weights in turn | 3 | 0.4% | 2 | 238 | 7.1 | 5.5 | 26 |
| 2 | 0.5.0 | 3 | 0.0% | 1 | 280 | 6.0 | 4.3 | 7 |
| 2 | New, with 0.5.0's gateway | 3 | 0.1% | 6 | 276 | 6.9 | 5.1 | 24 |
| 2 | **New** | 3 | 0.0% | 5 | 289 | 6.6 | 5.0 | 23 |
| 3 | New; `journal`, which syncs, is not widened | 3 | 2.5% | 43 | 114 | 8.2 | 5.6 | 65 |
| 3 | New, with 0.5.0's agents | 3 | 0.2% | 23 | 234 | 7.2 | 6.0 | 42 |
| 3 | New; `journal`'s added replicas spread, and do not gather | 3 | 0.1% | 1 | 285 | 6.9 | 5.0 | 10 |
| 3 | 0.5.0 | 3 | 0.1% | 4 | 295 | 6.8 | 5.5 | 40 |
| 3 | New; `journal` is not widened, and widening keeps each reservation | 3 | 0.0% | 4 | 295 | 6.9 | 5.5 | 26 |
| 3 | **New** | 3 | 0.0% | 5 | 312 | 7.1 | 5.2 | 16 |

The switches were not kept.

## What that shows

- **The gap of 38 to 2 did not repeat.** Over five pairs the new build had 28 bad windows of 925, and 0.5.0 had 21 of 922. They finished 267 and 261 CPU seconds a run.
- **Stolen time can explain that run.** With 2.5% stolen a run had 43 bad windows, and 0.5.0 had 16 with 0.4%.
- **A smaller regression is likely.** The new build had more bad windows in four pairs of five. In three of them its p99s were 11 to 27% higher. 0.5.0 had at most one bad window in three runs, and the new build in none.
- **Widening is not when it is late.** Of the new build's 28 bad windows, two came in the first 5 s. The rest came in seconds 9 to 35, around the daily peak. So holding batch work back until widening ends would gain little here.
- **The busiest hosts are the ones that throttle.** At the peak, services took from 20 to 52% of a host, and batch work got 7 and 13% of the two busiest. With `journal` spread out, the range was 35 to 49%.
- **One service can widen late.** In the runs with 23 and with 0.5.0's 4, `signer` had 4.4 and 4.7 replicas on average, in place of 6, and the most bad windows. The reason was not traced.

## `foundry` confirms it

[The final figures](../docs/harvest.md#a-cell-on-one-machine) were taken after the decision below. In the two quiet pairs the new build had 8 and 6 bad windows, and 0.5.0 had 0 and 1, for the same work. So **0.6.0 breaks promises that 0.5.0 kept.**

| The two quiet runs | New | 0.5.0 |
|---|--:|--:|
| Each service's p99, over 0.5.0's | 1.14 to 1.27 | 1 |
| Replicas of `audit`, which syncs | 4 | 2 |
| Replicas of `sessions` | 8 | 5.3 |
| The fewest batch tasks on a host, in seconds 10 to 30 | 2.7 and 3.2 | 1, on two hosts |
| Throttles | 23 and 23 | 6 and 3 |

0.5.0 gave its two busiest hosts one task each, and up to seven to the others. That looks like its rations, which I did not confirm. The new build filled all hosts about evenly, and then throttled them more.
It also doubled `audit` for a predicted gain from 87 to 81% of its target. So there are two leads: no limit on a busy host's tasks, and widening that gains little and crowds the hosts.

## The decision

Nothing changed. No switch showed the cause on `orchard`, each had one run, and the release's code was frozen before `foundry` ran.

| Option | Why not |
|---|---|
| Bring rations back | No run isolated them. They cost a third of `harbor`'s work, and on the third VM the two builds were level. After `foundry`, it is the first thing to try |
| Stop gathering the replicas of a service that syncs | It was the best lead on `orchard`, with 1 bad window where the new build had 2 to 10. But one run is within chance, it finished less, and it leaves writers two hosts of eight. It needs three seeds here and on `harbor` |
| Restore the gateway's work-stealing runtime | 0.5.0's gateway took 8% less CPU, and left the tails as they were |
| Give all services equal CPU weights, or never lower one | In turns of 3 s within one run, neither lowered every service's p99 |

## Wrong guesses

I suspected the gateway first, since all four tails had risen by about the same amount. I then suspected the smaller reservations that widening gives, and the widening of `journal`. None of the three closed the gap.
A comparison of four gateways within one run never started, through a mistake in my script.
