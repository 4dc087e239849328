# Where an admission's time goes

The aims were a p99 under 5 ms at light load, and under 20 ms at 500 a second. The first is missed; the second is met at 4,000
hosts, narrowly, and missed at 20,000. [The docs](../docs/api-performance.md) have the method.

## Steps

4,000 simulated hosts, three runs each, in ms. The first two rows alternated on one machine; the third ran on another of the same kind.

| Commit | Change | Light p50 | Light p99 | Busy p50 | Busy p99 |
|---|---|---|---|---|---|
| `6a8d3c5` (`baseline`) | | 6.0-6.2 | 14.5-20.5 | 6.6-8.8 | 17.6-27.7 |
| `abfae64` | A scout searches for work | 5.5-6.0 | 12.5-16.9 | 7.1-7.9 | 17.2-18.4 |
| `20d35d4` | One quorum check for a forwarded write | 4.5-4.8 | 10.7-11.7 | 6.0-7.4 | 13.6-20.5 |

**The scout.** In `baseline` the admission lane also visited every service. The leader used a third of a core more than a follower
at light load, and we took that for the tail's cause. A third lane that commits on its own would charge a host's measured headroom
twice, so the scout only names jobs and the lane decides them again. The gain was smaller than we guessed: the ranges overlap.

**Then we measured the parts,** as we should have first. Medians on an idle 8-core virtual machine with 100 hosts:

| Request | To the leader | To a follower |
|---|---|---|
| No quorum (`health`) | 0.84 | 0.80 |
| A read | 1.95 | 2.17 |
| A write with no planning | 4.35 | 6.28 |
| A guaranteed job | 4.25 | 5.96 |
| The same, logs in memory | 3.70 | 5.26 |

Planning does not show, and the disk costs 0.6 ms. The rest is messages between threads and processes; in a profile of the busy
leader, task switches were the largest entry. A forwarded write confirmed the quorum twice, through the same leader, so the second check went. A leader lease would
remove the first too, but then 503 and linearizable reads would rest on clocks.

## Large reads

At 4,000 hosts, medians in ms:

| Commit | `fleet` | `/metrics` | Traefik | Prometheus |
|---|---|---|---|---|
| `baseline` | 118-144 | 113-175 | 53-80 | 132-138 |
| `20d35d4`: a parallel iterator over jobs | 93-121 | 93-124 | 33-53 | 50-86 |
| `66b1c2f`: one history query a service (one run) | 100 | 104 | 42 | 65 |
| `658cf98`: jobs shared out singly | 47-63 | 67-84 | 16-17 | 35-40 |

Eight threads first gained little, and we wrongly blamed the history's lock. The largest services are neighbours in the list, so
the thread with the first run of jobs had most of the tasks. The last row's runs were shorter, and left fewer finished jobs behind.

## Not understood

- Nearly every run has an admission of 20 to 50 ms, even with 10 hosts, where it put the p99 of 150 requests at 18 and 34 ms.
- At 20,000 hosts under the busy load, writes queue for hundreds of milliseconds. We did not find which stage is full.
