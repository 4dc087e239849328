# K22: batch starts can stall every fork on cgroup v1

**Found by** the fault runs at c88506b (`host-busy`, seeds 1013 and 2003). It is not fixed.

**Cause.** See [joining cgroups](../joining-cgroups.md): moving a process takes a machine-wide lock, which a starved best-effort task may hold for reading.

**Not tried.** From Linux 6.0 a thread that writes 0 to `tasks` does not take that lock. That was rejected because the thread then starves while it holds the
cgroup mutex. Doing it under `SCHED_FIFO`, and dropping that afterwards, should avoid both. Kernels with real-time group scheduling refuse such a move, and older ones
take the lock anyway, so the present way would have to stay beside it.

Showing the stall stops every fork on the machine, so a trial needs a machine of its own.
