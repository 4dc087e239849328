# Stalls of whole hosts

## The problem

On shared VMs every policy had stalls of 50 to 200 ms on single hosts, mostly beside tasks that stream through memory.
In the [cell benchmark](cell-benchmark.md) they were the largest source of bad windows: under static priority with labels,
services that fear nothing had 6 to 25% bad windows, where they mostly have none with no batch work.

There are two causes, and both lie outside the host.

## The CPUs stop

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

## The network stops

Those stalls seldom pass 35 ms, yet nginx, which does next to nothing, had seconds with a p99 of 160 ms. So we sent a UDP packet every 5 ms from
one VM to an echo on another, both at real-time priority. Each row is 10 s on each of 24 pairs, and counts episodes a minute.

| Running beside the echo | CPU quota | Round trip over 25 ms | Over 50 ms | Over 100 ms | The echo's CPUs stopped over 25 ms |
|---|--:|--:|--:|--:|--:|
| Nothing | | 0 | 0 | 0 | 0 |
| Two spinners | | 4.8 | 2.0 | 0 | 0.2 |
| Two that stream through 160 MB | | 1.0 | 0.5 | 0 | 0.2 |
| One that allocates, sweeps and frees large arrays, in huge pages | | 9.8 | 1.8 | 0 | 0 |
| Two of those | | 6.8 | 1.2 | 0 | 0.5 |
| The same | 1.5 | 8.2 | 2.8 | 0.5 | 0 |
| The same in small pages | | 0.5 | 0.5 | 0 | 0 |
| Two that allocate and free 150 MB of small pages | | 0.8 | 0.2 | 0.2 | 0.5 |
| A disk writer | | **19.5** | 3.2 | 0 | 0 |
| A disk writer and two spinners | | 20.0 | 7.2 | 0.2 | 2.0 |
| The same | 1.7 | 17.2 | 5.8 | 0.8 | 1.2 |

**Packets wait outside the VM while its CPUs run,** beside disk writers and programs that free huge pages, even on a machine that is mostly idle.
Neither spans nor times at the port can show that, which is why Tailbound said `holding`. Our guess is that one thread of the hypervisor serves
the disk, the network and the balloon that takes freed pages back. We did not prove it, and cannot explain the spinners' row.

## Wrong guesses

- **Memory streaming.** It is innocent by itself. Programs that stream also tend to allocate huge pages and free them.
- **Faulting in fresh pages.** It is slow, 200 to 300 MB/s, but on two VMs that were otherwise idle its longest stall was 9.5 ms.
- **That the first cause was the only one.** We had watched only the CPUs.
- **Blaming a job.** Any user of CPU fills the machine, and the services' own packets and flushes are enough to tip it over. a6806c9
  convicted compilers and `xz` and moved them, which mended nothing and lost 23% of the batch CPU time.

## What helps

Each cure was put on a rival by hand, in `market` with a backlog: the same jobs, at the same time, on 12 hosts each for 240 s.

| Policy | Work finished | Bad windows of the five services |
|---|--:|---|
| `labels` | 0.74 | 21, 6, 12, 7, 18% |
| With 0.25 cores of each host left idle | 0.69 | 8, 0, 7, 10, 9% |
| `static`, with that and no huge pages | 0.49 | 5, 0, 3, 2, 8% |
| `labels`, with both | | Void. One host was also very slow |

- **Headroom** about halves the bad windows, for 7% of the work. The host controller now keeps it on a full VM that keeps being stopped.
- **No huge pages for batch work** was not adopted. The NumPy job took 2.2 times as long, and the promises still broke.
- **Disk writers belong on hosts with no promise,** whatever the services there wait for. The planner now leaves some hosts free for them.

A host might see the second kind in the time that its replies take to be acknowledged. That is not built.
