# A cell on one machine

## The problem

Policies had been compared on shared VMs, where no policy held and runs with no batch work had up to 100% bad windows
([cell-benchmark.md](cell-benchmark.md)). One-host runs were quiet, but cannot show what placement gains.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| New benchmark or old | The cell benchmark unchanged, with a launcher that makes its machines out of CPU sets and namespaces | A second scorer and second set of rivals |
| Disks | A modelled device for each host, under the real ext4 and block layer | The machine's one disk: a writer would harm every host, so placement could gain nothing. A tmpfs: nothing would queue. `null_blk`, `nbd`, `ublk` and `dm-delay` would be simpler, but the kernel here has none of them |
| Hosts | Eight of three CPUs | Twelve of two leave no CPU to keep a writer away from a service. Six of four leave few places for 17 replicas |
| Policies at once or in turn | In turn, on the same CPUs | At once: halves of four hosts, which also share the cache and the memory bus with the other policy |
| Rates | 700 to 4,000 requests a second | Those of `market`, 270 to 1,000. A window pools 1,000 requests, so a run would have had as few as 50 |

## Calibration

One run of 90 s each, on a quiet 32-CPU AMD EPYC VM, with seed 1 and the controller of 273a428. Bad windows, then the median second's p99 in ms.

| Policy | Harvest | shop (25 ms) | ledger (25 ms) | login (15 ms) | search (5 ms) | assets (5 ms) |
|---|--:|--:|--:|--:|--:|--:|
| `alone` | | 0 of 85; 5.3 | 0 of 44; 10.2 | 10 of 78; 10.5 | 0 of 90; 1.2 | 0 of 89; 0.9 |
| `static` | 0.74 | 22; 8.6 | 39; 1,008 | 53; 17.2 | 0; 2.1 | 1; 1.5 |
| Tailbound | 0.35 | 2; 8.4 | 27; 23.3 | 64; 18.4 | 0; 2.5 | 0; 1.9 |

My first targets were guesses, and login's was wrong: it broke with no batch work. The targets were then set to at least three times
the median above (20, 30, 30, 5 and 5 ms), and login's traffic was made a little more even. They have not been changed since.

With those targets, two runs of `alone` for 80 s each had 0 and 0, 1 and 1, 0 and 3, 0 and 0, and 0 and 0 bad windows, in the order above. The `ledger` service has only 38 windows
in that time, so one bad window is 2.6%: use the default length and three rounds. A run of Tailbound between the two was void, since other tenants of the VM's machine took 12.6% of
the clients' time. So the benchmark has no baseline for the controller yet.
