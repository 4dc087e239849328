# How a task gets into its cgroups

## The problem

Best-effort work runs at idle priority, and the kernel has two locks that such a process can hold while it starves. One covers
every change to any cgroup. The other is taken for reading by every fork, `exec` and exit on the machine, and for writing by a move.

At first each task moved itself. The promise check then saw a healthy host go silent for up to 55 s, with the agent's kernel
stacks in `cgroup_mkdir` and `cgroup_kill_write`: a task had turned idle halfway through its moves, holding the first lock. So the
keeper moved it. On a one-core host with a four-thread reserved job and 3,000 queued tasks, the oldest measurement seen over 36 s
fell from 7.7 s (one run) to 1.35 s (two runs).

Then, in one of three `host-busy` fault runs, no process on the machine could start a thread for three minutes. We guessed at
the second lock, and added a remedy: after 1 s of waiting for a move, clear `cpu.idle` until it is through. With 200 ms of
patience the class was not idle up to 30% of the time. But we had not reproduced the stall, so the remedy was unproven.

## Reproducing it

Our first try, with the CPUs always full, showed nothing: starved tasks hardly run, so they are hardly ever inside a fork. What
works is load that comes and goes. Our reading is that a task which forks during a move is put to sleep, and is handed the lock
as the move ends. If the CPUs have filled by then, it holds the lock without running, and the next move waits.

A small C program ran 32 fork loops in an idle cgroup, started a task every 20 ms, and kept two CPUs full for 0.4 s in each 0.5,
or for as long as a start or a `mkdir` was stuck. The table has the longest wait to start a thread, and to make a cgroup, in each run of 20 s.
The Linux 6.1 machine was emulated, and so slow. Where a row of it has several runs, the last had `preempt=full`.

| Layout and kernel | Way in | Thread (s) | Cgroup (s) |
|---|---|---|---|
| v1, 6.1 | The parent moves it | 18.5, until the load ended | 18.6 |
| | And lends priority after 1 s | 3.7, 4.2 | 3.7, 4.1 |
| | It writes 0 to `tasks`, the CPU controller last | 0.06, 0.05, 0.08 | 18.9, 12.9, 7.6 |
| v1, 7.3 | The parent moves it | 0.01, 1.6, 1.8 | 0.02, 2.2, 2.7 |
| | And lends priority after 1 s | 1.0, 1.0, 0.01 | 1.0, 1.0, 0.02 |
| | It writes 0 to `tasks` | 0.01 in all three | 0.001 in all three |
| v2, 6.1 | The parent moves it | 4.3 | 4.3 |
| | And lends priority after 1 s | 2.9 | 2.8 |
| | `CLONE_INTO_CGROUP` | 0.2 | 0.005 |

## The choice

**On v2 the task is born in its cgroup,** and nothing takes the lock for writing. It may be born frozen, with copies of all its
parent's files, the keeper's lock among them. So a helper closes those first, and forks the task as another child of the keeper.

**On v1 the helper moves it, and the keeper lends.** Writing to `tasks` was perfect on the new kernel, and on the old one blocked every
cgroup for up to 19 s, the freezer included. Nothing tells the keeper whether a child that has gone quiet holds the lock, so that
stall could not be bounded. We took a known second over that.

The real program ran 32 fork loops and 3,000 short tasks beside a reserved job that filled both CPUs for 8 s in each 9. This is the
longest wait to start a thread in each run of 60 s:

| | Before (`1700836`) | After (`bb10b62`) |
|---|---|---|
| v2, 6.1, emulated | 0.26, 2.9, 4.7 s | 0.25, 0.26, 0.27 s |
| v1, 7.3 | 1.04, 1.05 s | 1.04, 1.04 s |

## Leaving a mount namespace

Once each task had a mount namespace, `host-busy` failed in two runs of two: a version that kept exiting was called rolled out 15 times. Exiting replicas sat for up to 6.1 s in
`synchronize_rcu_expedited`, under `put_mnt_ns`. That call is serialised over the whole machine, and a starved best-effort task was inside it on its own way out.

The keeper then held each best-effort task's namespace by a descriptor, and closed it on a thread once the task's group was empty. [The reaper does that now](replacing-keepers.md). Closing it in the keeper's loop would
stall launches while the task's shared memory is freed. The agent cannot hold it, since a short task ends before the agent hears of it. A replica that has begun to exit also counts as ended.
A container's runtime makes a second namespace inside the task, which this does not cover.
