# The floor, for a job that keeps to a rate

## The problem

A backup that writes 6.5 MB/s, and makes up for a delay of up to a second, kept 100 to 112% of its rate through a breach after an agent's
restart, and 52 to 62% in a third of the trials with a healthy agent. Every earlier test used jobs that run flat out, for which half the time
is half the work. We found four separate causes.

| Cause | Effect |
|---|---|
| A new agent had no history, and took a job's speed from bursts under the floor, as use divided by running time | A job that catches up looked ten times faster than it is, so 44% of that bound nothing |
| The keeper only froze and thawed, 440 ms and 60 ms | 60 ms is enough to catch up on 440 |
| The tick after any freeze went into the history | One second's backlog in 50 ticks raises the baseline by a fifth: 0.44 became 0.53 |
| Debt past 2 s was forgiven | A second's work in one call costs 2.3 s |

## Options

| Option | Verdict |
|---|---|
| Kernel caps at 44% of each rate | Not enough. Buffered writes escape on v1, most links are not shaped, and they too need the baseline |
| The keeper freezes everything until an agent returns | Certain, but a job that holds a lock then stops a service for as long, and no task could end without its agent |
| Longer freezes in the keeper, say 4 s | Halves a job that catches up on a second, and not one like `pv -L` that catches up on everything |
| Take the baseline as the mean use under the floor, which can never overstate | Holds a job that runs flat out to 19%. Kept only for work that comes in lumps |
| **Save the baselines in a file, and have the keeper meter too** | Chosen. Both use the same `Halver` |
| **For a job with no baseline, run two ticks at a time and ignore the first** | Chosen. The backlog is gone by the second tick, which shows its own rate. Four ticks failed 10 of the simulator's seeds: a job that ended within one such run was never held. It now also waits before its first |

A job that does its backlog in one call cannot be sliced, and pays afterwards. Its lumps then grow, since each freeze leaves a larger
backlog: 0.1, 0.3, 1.0 and 2.0 s of work. In the model, charging a lump's excess twice left 66% in the worst 5 s for a job that catches up on
2 s; three times keeps every 5 s under half. The price is that such a job keeps only about a tenth during a breach.

The independent fault check then found a job at 56% under repeated pauses of its agent: agent and keeper each began with no debt, and each let one lump
through. Handing the debt over in the file would be up to a second stale, which is as long as a lump. So whoever takes over first makes a job that moves bytes wait: at first 2 s, and [now 10 s](bugs/PCD-2.md).
That alone did nothing: the job kept 63 and 66%. The keeper thawed every job as its floor began and again as it ended, and a few milliseconds are enough for
a backlog. It now leaves a job that owes frozen, for the guard to thaw.

## Counting what a job uses

The floor is only as good as its meters.

- **Sent bytes** came from `sock_diag`, for the TCP sockets that a listing had found. That missed UDP and brief connections, and needed every
  socket on the machine listed. One cgroup program of 25 instructions now counts every packet. An nftables counter would do too, but a firewall
  reload removes it, and reading it means a fork.
- The same program sets each packet's class, in place of the nftables rule that matched the routed device and so missed bridges and bonds.
  What is left to lose is the qdisc, which is checked each second, restored, and reported as a `shaping` event.
- **Disk bytes** were read from 32 processes, and a reaped child's were counted again in its parent. `io.stat` has neither fault, but sees a
  buffered write only at writeback, and nothing of it on v1. So all processes are followed, and a reaped child's total is taken off.

## Measured

`tests/floor/steady.rs` runs three real jobs at a fifth of a core, 6 MiB/s and 6.5 MB/s, and requires at most half over 8 s with the agent, with
the keeper alone, and with the next agent. Its first run found a bug in this change: the keeper knew only the jobs that existed when it started,
so the sender kept 1.10 while the other two kept 0.30 and 0.33.

A wrong guess: we expected a test of the old search, which this change broke, to show a flaw. Over 40 seeds its property held for 31 before the
change and 32 after. It had passed by its seed.

## Yielding to other units, and arrays

`cpu.idle` counts only among siblings. Inside the agent's unit, a best-effort loop took half of what two busy threads of another unit wanted. No
setting beneath the agent's cgroup can change that, and capping batch work by other programs' measured demand would react in tenths of a second
where the kernel takes microseconds. So the package has a second, idle unit at the top of the tree. Under real systemd in `packaging/test-deb`,
three busy loops in another unit got 27.8 CPU seconds in 10 s beside a four-thread hog on four CPUs.

A disk cap was written for each physical disk, so a stripe of four let through four times as much, and RAID 5, whose own thread does the writing,
13 times. It is now written for arrays and volumes too. A test under QEMU holds RAID 0 and 5 to it.
