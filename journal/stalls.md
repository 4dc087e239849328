# Stalls of whole hosts

## The problem

On shared VMs every policy had stalls of 50 to 200 ms on single hosts, mostly beside tasks that stream through memory.
In the [cell benchmark](cell-benchmark.md) they were the largest source of bad windows: under static priority with labels,
services that fear nothing had 12 to 27% bad windows, against 0 to 2% with no batch work.

## The cause

**The hypervisor holds each VM to a CPU quota in periods of 100 ms, and its own work for the VM counts against it.** That work is the
virtual disk and network, and backing pages. A VM whose CPUs are all busy has nothing to spare for it, runs out, and stands still
until the next period. Idle priority inside the VM cannot help. We cannot see the physical machine, so the quota is inferred from
what follows.

A thread of real-time priority on each CPU slept for a few milliseconds at a time, and noted each late waking.

- **The time is stolen.** In the longest stalls the kernel's stolen time grew by the length of the stall, and the thread had not
  waited in a run queue. Both CPUs often stopped together.
- **Stalls end on a beat.** On the 32 VMs with ten or more, 1,950 of 2,340 ended within the same 6 ms of that VM's 100 ms cycle. By
  chance it would be little over 6%.
- **They need a full machine and work for the hypervisor.** Each row is 9 s on each of 48 VMs of two vCPUs, at idle priority, one row after another:

| Running | CPU quota | Cores busy | Cores stolen | Stalls over 15 ms, a minute | Over 30 ms | VMs with any |
|---|--:|--:|--:|--:|--:|--:|
| Two spinners | | 1.99 | 0.014 | 0.6 | 0.3 | 3 |
| Two that stream through 160 MB | | 1.99 | 0.015 | 0.1 | 0.0 | 1 |
| Two that allocate, sweep and free large arrays | | 1.97 | 0.029 | 6.4 | 0.4 | 22 |
| A spinner, and one that fills up to 3.7 GB | | 1.98 | 0.018 | 0.7 | 0.1 | 3 |
| A disk writer | | 0.73 | 0.042 | 4.2 | 0.4 | 3 |
| A disk writer and two spinners | | 1.92 | 0.076 | **86.5** | 26.9 | 48 |
| The same | 1.7 | 1.79 | 0.027 | 5.0 | 0.1 | 15 |
| The same | 1.5 | 1.64 | 0.027 | 2.4 | 0.0 | 6 |
| The same | 1.2 | 1.33 | 0.035 | 3.5 | 0.6 | 4 |

## Wrong guesses

- **Memory streaming.** It is innocent by itself. Programs that stream also tend to allocate huge pages and free them, which is work for the hypervisor.
- **Faulting in fresh pages.** It is slow, 200 to 300 MB/s, but on two VMs that were otherwise idle its longest stall was 9.5 ms.
- **Blaming a job.** Any user of CPU fills the machine, and the services' own packets and flushes are enough to tip it over. a6806c9
  convicted compilers and `xz` and moved them, which mended nothing and lost 23% of the batch CPU time.

## What helps

Leaving about a tenth of the host's CPUs idle, where a promise lives and time is being stolen. That removed 94% of the stalls, for 7% of the
busy time. A host with no promise can run full.

## Not explained

The beat accounts for stalls of up to about 100 ms. We saw few longer ones. Three of the 32 VMs had most of their stalls off the beat,
which we put down to other tenants.
