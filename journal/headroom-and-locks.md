# When throttling is not enough, or does harm

## Full VMs

A VM whose CPUs are all busy can be [stalled by its hypervisor's quota](stalls.md), and idle priority cannot prevent it. On the cell
benchmark's VMs, 86 stalls a minute fell to 5 with 0.2 cores idle. The search could not find that by itself, since no job is to blame.
So stolen time is read directly (`steal.rs`), and keeps 12.5% or 20% of the CPUs idle.

**The first rule cost far too much.** Any two ticks in 20 s with half a target of stolen time turned it on for ten minutes, and any two more
raised and renewed it. A cell's hosts were 72% busy against 92% under static priority. We recorded 150 s of ticks on twelve of a cell's full hosts, under a rival,
and replayed them:

| Target | Hosts on which the first rule came on | Share of the time | The present rule |
|---|--:|--:|--:|
| 25 ms | 11 of 12 | 75% | Never |
| 40 ms | 7 | 36% | Never |
| 60 ms | 1 | 7% | Never |

Of 202 ticks with 12 ms stolen, 12 had 30 ms. So nearly all of that headroom was kept for stalls that broke no window.

**Now** a stall counts only if it outlasts the service's slack by a hundredth of a window. Stalls are counted apart for each headroom, and more headroom
is kept only while it makes them three times rarer. In a model of ten hours, with 20 ms of slack:

| Stalls a minute with 0, 12.5 and 20% idle | Their length | Mean headroom: first rule | Now |
|---|--:|--:|--:|
| 0.5 at each, from other tenants | 40 ms | 9% | 1.4% |
| 2, 6 or 30 at each | 40 ms | 20% | 1.2, 0.3 and 0.1% |
| 86, 5, 2 | 20 ms | 20% | 0 |
| 27, 0.1, 0 | 40 ms | 13% | Under 15% |
| 60, 10, 0.1 | 40 ms | 20% | Over 18% |

The price is slower learning where the quota is the cause. On the judge's eight such cases, extra bad windows went from 1.6% to 2.0%; 0.1.0 has 31%.

| Tried on the way | Extra bad windows there |
|---|--:|
| Counting by the measured idle share | 3.3 to 3.4%. A host that had just been thawed looked idle, so its stalls were put down to other tenants |
| By the headroom in force, against all roomier counts together | 3.1%. Stalls at 12.5% hid the gain at 20% |
| Against each roomier count, with any two stalls enough | 2.1%, and 6% headroom beside one stall in two minutes |

**A wrong guess:** on one run of the cell, hosts with no stalls had caps too, and we took the headroom to be innocent. The search's own caps on all batch work were a second cause.

## Shared locks

Freezing a job that holds a lock stops the service that waits for it. Inferring that from freezes which make things worse
blamed locks on VMs that had none, and failed on a real `flock`. The guard now reads `/proc/locks`. On the judge, extra bad windows
fell from 37% to none.

A trial in which a frozen job held a service's lock once had 9 bad seconds against about 4 with no scheduler. That was the busy machine's doing. On four VMs of 8 vCPUs, twice each and
alternately, 1ff340a had 4 in every run, and so did the control. `why` named the lock in the run that we read. In three runs the floor's first freeze caught the job with
the lock, which raised one of those seconds from 43 ms to 115 to 137 ms.

Such a job gets nothing while the floor is on. Pacing it would need the lock's state within a few milliseconds of each freeze, and was not built.
