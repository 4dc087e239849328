# Knobs, and the floor

## The problem

The floor must halve every best-effort job's real progress, whatever it is bound by, with or without
root. No one kernel knob does that. A CPU quota does nothing to a disk writer that uses a third of a
core, cgroup v1 cannot cap buffered writes, and a sender cannot be shaped without an interface.

## The floor: pace measured use

| Option | Why not |
|---|---|
| Halve each resource with its own knob | Needs every knob, and misses buffered writes on v1 and everything without root |
| Freeze on a fixed duty cycle | A sender refills its socket buffers in a few milliseconds, and 4 MB keeps a 400 Mbit/s link busy for 80 ms of the freeze. A job that catches up when thawed loses nothing |
| **Freeze whenever a token bucket is overdrawn** | Chosen |

These were reasoned about, and only the last was built. Each job has four buckets: running time, CPU,
disk bytes and network bytes, each filled at a share of what it used before. Freezing works on every
back end, and measured use closes the loop around buffers and catching up. The same bucket backs up a
selective cap whose knob leaks.

Two things were wrong at first.

- **Whole ticks were too coarse.** On a loaded machine, a job that had been getting 0.15 of a core could
  get a whole one when thawed. One such 100 ms tick overdrew two seconds' allowance, and a test saw 0.61
  of the former speed. Runs are now sliced to between 4 and 100 ms by what the last one cost, and the
  former use is the least of three means.
- **An unmetered resource froze the job for good,** because an untouched bucket counted as overdrawn.
  "Half or less" is also met by zero, so the tests now check that jobs still move.

The share began at 0.40. With sliced runs, 0.44 stays under half, and took the harvest beside a slow
dependency to 0.91, against 0.94 for static priority with a plain half-time floor on the same VM.

The keeper has no measurements, so it uses a fixed cycle that is deep enough for socket buffers.

## Selective caps must be smooth

A duty cycle is a poor way to protect a tail: at 10% duty, a tenth of the requests still meet the full
harm, and p99 allows one in a hundred. So a culprit's cap uses the kernel's own knob, and the CPU quota
has a 10 ms period. Cores are cut along with it, because an early measurement showed a quota alone doing
nothing for a memory streamer's victim (3.6 ms either way, and 2.0 ms when pinned to one core).

A buffered writer on v1 has no smooth knob. Held to a few MB/s it still flushes 32 MB at once, and
its victim's alarms came back within a minute. A writer that raises an alarm at the first step is now frozen
until it is moved.

A disk cap can also be too low. Sixteen threads with 4 MiB each queued behind 100 kB/s could not be
killed for eleven minutes. The least cap is now 2 MB/s, a stopping job gets 50 MB/s, and a teardown
lifts every cap first.

## When the kernel balks

The guard used to note a limit as set once it had tried to set it. With a job's control files made read-only during a breach,
its quota was never set afterwards. Now each knob remembers only what the kernel has taken, and is written at each tick until that
is what the controller wants. A freeze is repeated at every tick, since the keeper and a kill on v1 both thaw jobs.

A freeze can also wait many seconds for [the lock on all cgroups](joining-cgroups.md). With a pipe mounted over `cgroup.freeze`,
so that the write never returns, a job was free to run for all of the floor's last two seconds.

| While a freeze waits | Verdict |
|---|---|
| Rely on the quota of 48% | It was all there was. A job that is new, stopping or uses little CPU has none that halves it |
| The least quota that the kernel takes | Not built. The job may hold the very lock that the freeze waits for, and would hold it longer |
| **`SIGSTOP`, after 20 ms** | Chosen. It needs no cgroup lock, and a process stops only once it has let go of its own |

The price is state that no cgroup file shows, so the keeper and each new agent send `SIGCONT` to all best-effort work.

## The tree

Committed and best-effort work are two sibling trees beneath the agent's starting cgroup. With one parent
for both, `cpu.idle` would yield only to that host's services, and not to the agent or to another host
on the same machine. The price is that batch work starves on a machine that is busy with something else.

Knobs act on a job, not a task, so a job's later tasks inherit its caps and its short tasks add up in one
counter.

## Priorities that bought nothing

A buffered writer takes a cache-bound service's p99 from 1.5 to about 4 ms without touching its disk, which looks like one time slice.
We switched two settings on and off every 5 s within a run, on one to four VMs each, and compared the seconds' median p99:

| Setting for committed work | Off | On |
|---|---|---|
| The highest CPU weight, 85 times the usual | 3.1 and 4.4 ms | 3.7 and 4.4 ms |
| A time slice of 100 µs (`sched_setattr`), with or without that weight | 3.7 to 4.5 ms | 3.5 to 4.6 ms |

Neither helped beside CPU hogs either. These kernels do not preempt kernel code, so the wait is probably inside the write and
writeback paths, where no priority reaches. Neither setting was added.

## Classifying packets

`net_cls` is gone in cgroup v2 and was not mounted on the v1 machines. Matching by uid would tie
shaping to how the agent separates users. nftables can match a socket's v2 cgroup, and hybrid layouts
have that tree too, so one rule per job sets the packet's HTB class. A pure v1 machine cannot shape, and
says so. With the class alone, and no throttle, a bulk sender left a service's p99 at 0.5 ms.
