# When throttling is not enough, or does harm

**Full VMs.** A VM whose CPUs are all busy can be stalled by its hypervisor's quota, and idle priority cannot prevent it. On the cell
benchmark's VMs, 86 stalls a minute fell to 5 with 0.2 cores idle. The estimator could not find that by itself, since no job is to blame.
So stolen time is read directly (`steal.rs`), and keeps 12.5% and then 20% of the CPUs idle. On the judge, extra bad windows on such hosts are 1 to 4%, and were 27 to 38% in 0.1.0.

**Shared locks.** Freezing a job that holds a lock stops the service that waits for it. Inferring that from freezes which make things worse
blamed locks on VMs that had none, and failed on a real `flock`. The guard now reads `/proc/locks`. On the judge, extra bad windows
fell from 37% to none. In one real run on a busy machine, only a functional check, the lock was named and the service had no outage, but 9 of 45 seconds were
over its target, 3 of them by the test's own stall.
