# Placing batch work by each service's budget

Rations were later [measured and deleted](full-cell-ablation.md#rations-are-deleted).

## The problem

On [the one-machine cell](local-cell.md), Tailbound broke 33 to 58% of one service's windows at a harvest of 0.31 to 0.54 ([prevention.md](prevention.md)). Requests cost 20 to 45% more CPU beside
batch work. Nobody knew how much of that came from a service's own host.

The history of commit d4238a3b has every measured build, and that commit has the scripts in `tmpbench/`.

The `machine` label described here was later [measured and removed](harvest-measured.md#the-machine-label).

## Whose batch work slows a service

The services ran at 92% of their peak under `alone`. A script switched idle-priority batch programs on and off, in random phases of 2 s (0d18cd1b). Each row has 20 s, or 24 s.
A backlog can outlast its phase, so the first row is too high. The figures are the median second's p99 in ms.

| On each host of three CPUs | shop (20) | ledger (30) | login (30) | search (5) |
|---|--:|--:|--:|--:|
| Nothing | 6.3 | 19 | 11 | 1.4 |
| One, two and three mixed tasks | 8, 11, 11 | 26, 38, 57 | 20, 26, 29 | 2.0, 3.2, 4.2 |
| Three shell loops | 9.5 | 27 | 13 | 1.9 |
| Three of gcc; of xz | 9.8; 9.4 | 29; 32 | 16; 15 | 2.1; 2.1 |
| Three of NumPy's sweep through memory | 24 | 187 | 76 | 9.8 |
| Two writers, away from the services that sync | 7.6 | 15 | 15 | 1.5 |
| Two tasks, each pinned to a CPU | 11 | 43 | 33 | 3.5 |
| Three tasks, and each replica pinned to a CPU | 44 | 41 | 34 | 7.0 |
| With 6, 6 and 8 replicas in place of 4, 3 and 5: nothing; three tasks | 6.1; 10 | 9.7; 21 | 9.0; 17 | 1.9; 4.4 |

With each host full or empty at random, a replica's CPU time rose by 18 to 37% when its own host was full and most others were empty. It rose by 29 to 36% when its own was **empty** and most others were full,
and by 30 to 67% when both were full.

Three beliefs were wrong:

- **"A host can protect its services."** Half or more of the harm crosses hosts here.
- **"There is no single culprit."** The memory sweep does several times the harm of a compiler. It did not show, because pausing it on one host changes little.
- **"Separate pools hold."** They had held in one run of 40 s. With seed 1, four sweeps ran together on the pool's hosts, and broke most windows for 20 s.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| What to steer by | The level and scatter of the whole service's tail. The budget sets only the margin | Bad windows alone: a promise allows one in a hundred, which is too few to steer by |
| The knob | Tasks wait in the queue | Throttles on the victim's host, which cannot reach the other hosts' tasks |
| Which hosts slow each other | A `machine` label | The kernel's boot id, which VMs on one server do not share. Learning it, which lets one service's bad luck close a whole cell |
| Which program does the harm | A ridge regression of the CPU time of a request on each program's cores | The tail, which scatters by about 30% from one second to the next |
| A job that would never get room | It starts on the most tolerant hosts, which throttle it | Waiting for ever, which would leave a one-host cluster with no batch work |

The ration replaced the discount on hosts whose services had lately lost windows. Moves are unchanged, except that the destination must have room in its ration.

The leader also sent each host what was left of its services' budgets (a5f8fe8c). Only the new host controller would have read that, and it lost to the old one, so the message was removed.

## Results

One run each. The figures are bad windows. `harbor` ran for 100 s and has about 94, 49, 98 and 100 windows; `wharf` ran for 80 s and has 80, 40, 40 and 80. `assets` had bad windows only in the last row: 15.
The margins are in scatters, with the whole budget left and with none. "Writers free" switches off the rule that keeps writers from all promises on virtio disks.

| VM | Build | Policy | Seed | Harvest | shop | ledger | login | search |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 1 | | `alone`, 80 s | 1 | | 1 | 1 | 3 | 0 |
| 1 | | `pools=6` | 1 | 0.31 | 7 | 9 | 19 | 12 |
| 1 | 20f4c11d | A ration for each host, no weights, margins 2.1 and 3 | 1 | 0.43 | 5 | 4 | 8 | 0 |
| 1 | 20f4c11d | The same | 2 | 0.45 | 3 | 6 | 4 | 0 |
| 2 | | `alone` | 1 | | 0 | 1 | 1 | 0 |
| 2 | 053598a2 | A ration for the machine, weights, margins 3 and 4 | 1 | 0.09 | 1 | 2 | 4 | 0 |
| 2 | 053598a2 | Margins 2.2 and 2.8, writers free | 1 | 0.30 | 3 | 1 | 2 | 0 |
| 2 | 053598a2 | Margins 3 and 4, writers free, `max_replicas` | 1 | 0.27 | 1 | 1 | 1 | 0 |
| 2 | | `wharf`: `alone`, 40 s | 4 | | 0 | 0 | 0 | 0 |
| 2 | 053598a2 | `wharf`: margins 3 and 4, writers free | 4 | 0.57 | 2 | 2 | 1 | 0 |
| 3 | | `alone`, 85 s, as are the next three | 7 | | 1 | 0 | 3 | 0 |
| 3 | | `pools=6` | 7 | 0.46 | 9 | 9 | 16 | 15 |
| 3 | d4238a3b | The product, with no label | 7 | 0.30 | 5 | 8 | 5 | 1 |
| 3 | d4238a3b | The product, with the label; 7.4% of the clients' time was stolen | 7 | 0.07 | 12 | 12 | 20 | 16 |

- **No run holds by the rule of one point.** The run with `max_replicas` misses by one window of `shop`. Runs this short cannot tell 1% from 3%.
- **Wide margins were a mistake.** With 3 and 4 the ration was zero for most of the run, and the services still had seven bad windows, four of them with next to no batch work running.
  The product has 2.2 and 2.8. It keeps the rule for writers, which came from [stalls on separate VMs](stalls.md) that this cell cannot show.
- **The product did worse than its trials, and harvested less than pools.** In the labelled run, most bad windows came in 16 s in which every service was late, with about one core of batch work running.
  Its harvest was low before that too: `dd` tasks, which this seed does not score, made up most of what ran.
- **Replicas buy slack.** At equal margins, finished work rose from 146 to 484 CPU seconds, though the writers were freed in the same run. `login` went from 5 to 8 replicas and its median p99 from 14 to 10 ms.
  `ledger` gained little, perhaps since writers now shared its disks. Reservations are not sized for the slowdown: batch work ignores them, so a larger one would protect nothing.
- **The weights find the sweep, in 15 to 40 s.** It ended at 1.7, 2.8, 3.6 and 2.2 in the four runs, and xz and zstd at 0.3 to 0.5 where they ran. Programs that use little CPU are noise: `dd` got 4.6, 0.3 and 3.1.
  What the weights gain by themselves was not measured.

## What bounds it

With no batch work, `ledger` and `login` already break 1 to 4% of their windows, so at their peak they bear almost nothing, and on this machine every host is their neighbour.
Static priority, which holds nothing, harvests 0.74. So 0.85 is out of reach here under any placement.

Left to try:

- A ration that shrinks stops no task, so long tasks run on into a flash crowd. The leader could have the machine's other hosts pause them.
- On a shared machine no replica is ever without batch neighbours, so a service's own bad windows spend its budget.
- One spike raises the scatter for a minute. A median would not.
