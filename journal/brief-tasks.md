# Brief tasks wait on their hosts

## The problem

With tasks of 0.1 s and memory for one on each CPU, real agents did about 0.65 of the work of `xargs`. Each end went to the leader, and the next task came back. The aim was 0.95.
**It was missed.** The round trip turned out to be the smaller part of the gap.

**The limit.** `xargs -P4` spends 97.4% of four CPUs in the tasks. So 0.95 of it allows 8 ms for each task, of CPU and idle time together.

## Options

| Option | Verdict |
|---|---|
| Place more tasks than fit, and let the host choose | Not built. The ledger could no longer bound memory or `max_running` |
| Chain each waiting task to one running task | Not built. It would wait behind a straggler while the job's other rooms came free |
| **Standbys, which take over the room of any task of their job on the host** | They hold nothing, so every sum in the ledger stays as it was |
| **Fork the next standby ahead, and hold it before `exec`** | Moves the cgroups and namespaces out of the gap |
| Overwrite task records in place | Not built. After a power cut, an old record beside a new exit code could turn a stop into a success |

A standby passes the line, so it is granted only where no waiting job would be served first. A test of that showed that a job at its `max_running` rejoined the line near
the front each time, and starved a large task. It now keeps its mark.

## Each step

Debug builds ran 300 tasks of 0.1 s of CPU on one host with four CPUs, on cgroup v1 and ext4. The rest of the 32-core machine was building and testing. Each figure is one run,
and gives the share of the four CPUs that went to the tasks.

| Build | Memory for four | Idle for each task, ms | Ample memory | The agent's CPU for each task, ms |
|---|--:|--:|--:|--:|
| e0db8e54 | 65% | 32 | 79% | 6.4-7.3 |
| With standbys | 76% | 14 | 84% | 7.2 |
| And held processes | 78% | 7 | 82% | 7.2-7.8 |
| And fewer files written | 78% | 15 | 84% | 5.2-5.4 |

Later, three alternating pairs of 240 tasks with memory for four gave 76.9, 70.5 and 74.5% before, and 79.8, 74.2 and 80.6% after. So the first row was a bad run, and the gain is 3 to 6 points:
from 0.72-0.79 of `xargs` to 0.76-0.83. With ample memory it is 0.85-0.86. Holding processes cut the median gap from 15 to 10 ms, but its gain in work is within the noise.

## Release builds

Release builds took turns on a quiet 32-core AMD EPYC virtual machine. `tailbound dev` had two hosts of four CPUs, and two more CPUs for the rest.
One job ran 400 tasks of 0.1 s of CPU, timed from its submission to its last end. The figures are again the share of the hosts' CPUs that went to the tasks.

| Build | Memory for one task on each CPU | Ample memory |
|---|---|---|
| 273a428 | 64.3, 66.0, 64.4% | 86.9, 86.8, 85.8% |
| a6225ef4 | 80.6, 78.3, 77.2% | 88.1, 86.6, 85.5% |

So the gain is 14 points where memory is tight, and none where it is ample. We lost the output of `xargs` in these runs. Against its earlier 97.4%, the ratios are 0.79-0.83 and 0.88-0.90.

## The next bottleneck

A start and an end take about 15 ms of CPU, so even with no idle time the ratio would stay under 0.9.

| Where | ms | Mostly |
|---|--:|---|
| The agent | 4.7 | Making and removing folders and four cgroups |
| The keeper | 3.2 | A fork, two FIFOs and the task's `run` file |
| The two forked processes | 3.8 | Page faults, the second fork, and namespaces |
| Kernel threads | 2.2 | Probably freeing cgroups and namespaces |
| The guard, the uplink and the rest | 1.3 | |

A standby would have to inherit its predecessor's cgroups and folders, and be forked from a small process.

## Teams on real agents

Three backlogged teams of weights 1, 2 and 3 shared that host. The first had five jobs of priority 99. The figures are each team's finished tasks over its due, in one run of 25 to 60 s.

| Tasks | The second team declares | Fills |
|---|---|---|
| Sleeping for 1 s, 24 at once | The same as the others | 0.95, 1.01, 1.01 |
| Computing for 1 s | What it uses | 1.12, 0.98, 0.97 |
| Computing for 0.1 s | What it uses | 0.73, 1.08, 1.04 |
| Computing for 1 s | Half | 0.96, 1.26, 0.84 |
| Computing for 0.1 s | Half | 0.67, 1.41, 0.84 |
| The same, before jobs had CPU weights | Half | 1.14, 1.30, 0.75 |

The last row ran first. We blamed the kernel's equal weights for jobs, and made them follow the teams' shares. That took away the first team's excess, but did not mend the row. Our present guess is that a saturated host never
shows that a task wants more than it declared. The first team's due is two thirds of one CPU, so rounding counts too.
