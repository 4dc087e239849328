# Local clusters and the demo

**The problem.** `dev`, the demo, the tests and the lab all start real clusters, often many at once on one machine. Tasks
outlive their agents by design, so a cluster that is not removed on purpose runs for ever.

## Removing a cluster

| Option | Fails when |
|---|---|
| Clean up in `Drop` and on signals | The owner gets SIGKILL, as a timed-out test does |
| A parent-death signal for each node | It kills the nodes but not their tasks or cgroups, and misses a node that someone restarted by hand |
| A PID namespace | It needs privileges, and the pids in `cluster.json` would mean nothing outside |
| A janitor process that waits for a pipe to close | It is killed too. The next start in that folder then sweeps first |

Only the janitor was built. It is the one way in which a cluster is ever removed, so every test exercises it. It finds nodes
by their command lines, each of which names its own data folder, so it also ends a node restarted from its `argv`.

## Ports

Binding port 0 and passing the number on is not enough. The number lies in the ephemeral range, so while a node is down for a
fault test, any outgoing connection can take it. Ports come from below that range. Clusters keep out of each other's way by holding
the UDP port of the same number, which needs no shared file, works across users, and is released by the kernel.

## What the demo disturbs

The demo must show a breach with the default protections on. Those already defeat a CPU hog, so we tried what gets past them.
These are single 5 s trials on a busy 32-CPU machine, good only for choosing: a service on 4 CPUs at 8,000 requests a second,
and a neighbour at `SCHED_IDLE` on the same CPUs with nothing throttling it. Each first second is left out.

| Service | Neighbour | Client p99 alone | With the neighbour |
|---|---|---|---|
| 512 KiB table | 4 memory streamers | 1.1 ms | 1.6 to 2.2 ms |
| 2 MiB table | 4 memory streamers | 5.3 ms | 4.0 to 6.4 ms |
| 4 MiB table | 4 memory streamers | 270 ms | 8 to 121 ms |
| A synced write a request | 8 disk writers | 40 ms | 746 to 1,026 ms |
| A synced write a request | 32 disk writers | 1.2 ms | over 1,000 ms |

We expected cache interference to be the easy choice. It was weak or drowned in noise, and it depends on the cache sizes of the
viewer's machine. The disk was decisive, needs no root, and only one thing about it must be calibrated: the demo times synced
writes first, and lowers the rate for a slow disk.

The demo prints "breach" only when its own client measured one. On storage so fast that the writer does no harm, or if the
controller cuts in before a whole second goes bad, it says that instead. Its first second showed a false breach of 44 ms while
connections and threads were being made, so two seconds of warm-up, which it announces, now come first.

## Tasks under systemd

With cgroup v2, a cgroup that has controllers enabled for its children can hold no process. So while tasks are running, systemd
cannot put a new agent in the unit's own cgroup. The unit starts it in a subgroup (`DelegateSubgroup`), which needs systemd 254.
A second unit that only holds the cgroup would work on older versions, but the agent would have to move itself out of its own unit.
`packaging/test-deb` confirms on Debian 13 that tasks keep their pids through a restart, a SIGKILL and an upgrade of the agent.
