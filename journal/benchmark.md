# The harvest benchmark

## The problem

"Twice the batch work of the best rival" means nothing unless the rivals are strong, the
interference is real, and the judge is not the system under test. The scenarios and targets were
committed in e860fe9, before any controller or rival had been tuned on them. The packing and sizing
scenarios came a few minutes later. No target has changed since.

## What a host is

| Option | For | Against |
|---|---|---|
| Four hosts as CPU sets on one 8-core VM | Half the cost | They share a disk and a cache, so moving a disk writer to "another host" changes nothing |
| The same, with a loop device each | Separate queues | The loop devices still share the disk behind them, and a cgroup v1 cap does not nest |
| A VM for each host, and clients on another VM | Like production | Traffic between our VMs goes through a tunnel that uses their cores and adds 2 ms, against targets of 5 ms |
| **A VM for each host, with its own client** | Nothing is shared, and the link is one that we shape | Each client must know its share of the traffic |

We built only the last. Every client draws the whole service's traffic and sends the part that falls
on its own host's replicas; the seconds are merged afterwards, exactly. The machines need no
coordinator, since each works out the same timetable from its flags. Tailbound's own API is the only
thing that carries commands between them.

The client lives in its own network namespace, and the host in the machine's. The other way round
would have needed NAT for the agent to reach the server.

## Finding interference that is real

Client p99 in ms on 4-core AMD EPYC VMs, with the neighbour at idle priority on the service's three
CPUs. Ranges cover two to four VMs, a few seconds each.

| Service | Alone | CPU hog | Guilty neighbour |
|---|---|---|---|
| CPU-bound, 8,000 a second | 0.4-0.6 | 0.6-0.9 | None found |
| fsync, 500 a second | 1.3 | 1.0-1.5 | Direct writer: 2.2-2.4 with one thread, 8-13 with three. Buffered writer: 39-74 |
| Cache-bound, 512 KiB, 1,500 a second | 0.4-2.5 | 0.4-1.5 | Memory streamer: 1.6-5.1 |
| 8 KiB replies, 400 Mbit/s | 0.5 | | Bulk sender: 10 in one queue, 0.5 in its own class |

**The first cache service was wrong.** It walked a table of 4 to 16 MiB, to live in the 32 MiB
last-level cache. With no neighbour at all it ran 2 to 6 times slower than planned and mostly collapsed
under its load: on a shared machine that cache belongs to other tenants. A 512 KiB table in the
core's own cache is stable, but an idle virtual CPU loses that cache too, so the service is often
faster beside a CPU hog than alone. A streamer raises its median and its CPU use, but its p99 barely
leaves the range that it has alone. No target both held alone and broke beside the streamer on every
VM, so the target is one that holds alone. **The benchmark therefore tests cache interference only
weakly**, and what separates the policies is the disk and the link.

**A buffered writer must not call fsync.** An fsync submits the writes from the job's own context,
where a cgroup v1 cap applies. `syncfs` leaves them to kernel threads, which is the case that needs
another knob.

## Stalls that were our own

Both looked like interference, and would have been charged to whichever policy was running.

- The first second at 8,000 requests a second had a p99 of about 100 ms. We put that down to the
  table of file descriptors, each doubling of which waits for an RCU grace period in a process with
  threads. With the table grown at start it was 1.7 to 2.5 ms at 4,000 a second.
- One service out of seven would stall for a moment while its neighbours were fine. The allocator
  gives a new thread a huge page, which a VM backs on demand. With huge pages on, five of six VMs
  showed such stalls, of 57 to 484 ms, within 100 s; with them off, the worst on six VMs was 18 ms.
  They are now off in the service and the client, and on for batch jobs and the agent.

## Scoring choices

- **Scoring starts when the batch jobs arrive.** A controller pays for what it breaks while learning.
- **The reference speed is averaged over hosts.** VMs differ in speed, so the reference placement is
  rotated through all of them. It is the same for every policy. A job that is moved to a slow VM
  loses, and one moved to a fast VM gains nothing past 1.
- **The cap of 1 hides gains and keeps losses.** A bulk sender beside 100 Mbit/s of replies can never
  score above 0.79, because the formula allows only for the services' CPU.
- **Rivals that act on latency see the client's windows.** No real host has so good a signal, and
  they pay nothing for spans. Tailbound's agent runs on the host's CPUs and its services export
  every span.
- **All rivals but Kubernetes get `cpu.idle` and the low-priority network class**, though
  Koordinator ships with neither.

## Tuning the rivals

One run for each setting, of 60 s (Heracles in `fsync` and `fleet`: 210 s), on the tuning scenarios
only. A harvest in brackets broke a promise.

| Rival | Setting | cpu | cache | fsync | fleet |
|---|---|--:|--:|--:|--:|
| Floor | **half speed, 2 s** | | | (0.47) | (0.77) |
| | a tenth, 2 s or 30 s | | | (0.12) | |
| | frozen, 30 s / 300 s | | | (0.05) / (0.03) | |
| Koordinator | threshold 0.1 | | | (0.03) | (0.06) |
| | 0.3 | | | (0.26) | |
| | 0.65, its default | 0.44 | 0.65 | (0.63) | (0.71) |
| | 0.8 | 0.76 | 0.83 | | |
| | **1.0** | 1.00 | 1.00 | (0.95) | |
| Heracles | cooldown 20 s, slack 0.1 | 0.67 | 0.64 | (0.03) | (0.44) |
| | 20 s, slack 0.5 | 0.68 | 1.00 | (0.05) | |
| | 100 s | | | (0.01) | (0.32) |
| | 300 s | | | 0.00 | 0.25 |
| Fixed caps | disk 3,000 / 1,000 / 400 MiB/s | | | (0.91) / (0.64) / (0.55) | |
| | disk 200 | 0.99 | 1.00 | (0.53) | (0.79) |
| | disk 50 | | | 0.51 | (0.81) |
| | **disk 10** | | | 0.50 | |
| | one core, disk 200 | 0.35 | 0.38 | (0.20) | |
| | 0.1 core a job, disk 50 | 0.11 | (0.08) | 0.02 | (0.22) |
| | 0.001 core a job, disk 10 | | | | (0.00) |

- No threshold lets Koordinator protect a disk, so its best setting is the one that does least.
- Heracles breaks one window each time that it lets a disk writer back, so its cooldown sets its
  share of bad windows. We chose 200 s with slack 0.5: about the shortest that stays under 1% for a
  service whose windows are pooled to 1.6 s.
- Fixed caps are a real rival on one host: in `fsync` a disk cap does all that can be done. Nothing
  fixed holds in `fleet`, where the buffered writer escapes the cap and only starving every job
  slows it.

## What the first full runs taught

**We set the targets on quiet machines, and ran on busy ones.** When the targets were fixed, the
services alone had 1 bad window in 1,524. Forty minutes later the physical machines were
overcommitted, partly by our own fifty VMs, and the cache service alone had 59% on one of them. We
kept the targets and the runs, and began to record stolen CPU time beside each. A second attempt
should alternate a minute with batch work and a minute without: two stretches of 90 s around a run
of 600 s cannot follow noise that comes and goes in minutes.

**Noise punishes a long memory.** Heracles's 200 s cooldown was the right setting on quiet machines.
On busy ones each stray bad window stopped all batch work for 200 s, and it harvested 0.05 in `cpu`,
where its 20 s cooldown had given 0.68 in the sweep. Its mean score is lower than a retuned one's
would be.

**We ran Tailbound twice.** The second, at 24ff83a, held in 7 of 10 scenarios, and missed in `cpu` (24 bad windows where 21
were allowed), `fleet` and `fleet-day`, with harvests of 0.94, 0.86 and 0.92. The first, at fffdeba, had
one seed (two in `fleet`), on noisier machines. It held in `cpu` and `fleet-day` (0.99 and 0.86),
and broke in `cache`, `crowded`, `fsync` and `fleet`. Five of those six verdicts then changed,
in both directions, with little change in harvest, which shows how near the line they are.

**A packing scenario found a real fault, and was then removed** (it is in c510ab4). Ten idle services
that each declared 0.3 cores and needed 0.32 were all admitted to a 3-core host, and all collapsed at
their promised rates. Admission now keeps headroom for unmeasured services, and admits seven. On
three VMs those had 0.2%, 1.0% and 3.6% bad windows; seven under static priority had 1.0%, 0% and 16%,
and eight had 0.4%, 5% and 11%. The scenario could not be scored, since its runs without batch work
started all ten.

## Two faults in the judge

**The client waited for Tailbound's server.** In `cpu`, Tailbound had scattered bad windows although it throttled nothing. Side by
side, its p99 wandered up to 4 ms where static priority stayed at 0.7. We blamed the kernel's treatment of idle work, and
[tried two priorities](knobs.md#priorities-that-bought-nothing) that did nothing. The cause was in the rig. The server and relay share
the client's CPU, and nice -15 gives the client a larger share without letting it in before their time slice ends. We switched the
client to real-time priority and back every 5 s within a run:

| Scenario, one VM each | Mean of the seconds' p99 at nice -15 | At real-time priority | Worst second |
|---|--:|--:|---|
| `cpu` | 1.20 ms | 0.55 ms | 2.3 and 0.6 ms |
| `cpu` | 0.53 ms | 0.36 ms | 1.3 and 0.4 ms |
| A cache service beside a streamer | 1.94 ms | 1.69 ms | 3.1 and 1.9 ms |
| The same beside a buffered writer | 4.18 ms | 4.34 ms | 5.5 and 5.3 ms |

Clients now have real-time priority under every policy (6f95b75). That helps Tailbound most, since only it runs a server there, so
part of its gain between the two sets of full runs is the judge's and not the product's. The last row shows harm that is real.

**One reference of 6 s was too few.** Two identical CPU hogs scored 0.78 and 1.00 in three runs under two policies, and we nearly
built a fairness controller. The kernel had split the CPUs unevenly in the one reference run, and the cap of 1 turned that error into a
loss. A VM's speed also drifts: `cpu` scored from 0.86 to 1.00 over half an hour under policies that hardly throttled. A job's
own speed is now taken at least twice at each end of a trial (c2fa04b).

No scenario, target or scoring rule changed. The rivals were not tuned again.

## The second set of full runs

All ten scenarios held, on quieter machines. [The results](../docs/harvest.md) have the figures. Three things stood out:

- **Fixed caps held in `fleet-day`,** with 0.82, where they had broken twice before. The rivals place by seed, and whether a buffered writer
  lands beside the fsync service is luck. One seed flatters them or wrongs them, and we could afford only one.
- **Heracles held everywhere.** On quiet machines its long cooldown costs it little where nothing interferes, and nearly everything elsewhere.
- **The planner once moved the buffered writer to the fsync service,** to spread disk users, and paid a bad window to learn better. Hosts now
  [tell it](placement-by-harm.md#what-failed) which services wait for the disk.

The `sizing` scenario was not run again; [admission](../docs/capacity.md#why-a-job-is-refused) has newer trials of the same thing.

## A single run on a later build

After request timing and the changes to the search, we could afford one seed of three scenarios (8459452). `fleet` broke, by two windows.

The cache service's CPU use had tripled during the run, from 0.28 to 0.87 cores at a steady rate, and its reservation followed in eight steps. Then for 17 s its client's
p99 stood at the target, and over it in eight seconds, four of them in a row. The events show a hiccup freeze just before and another soon after, and no floor. So by the
hosts' own measure no two windows in a row were bad. Request timing acts only on a convincing breach, and the client's own CPU can be stolen too, so either could explain
the difference. We kept no record of the hosts' windows, and cannot say which.

The lesson is about the margin. A service that sits at 50 to 60% of its target beside batch work has no room for a machine that becomes twice as slow, and the search acts at 92%.
We first meant to cut batch work when a service's CPU time for each request rises. [Modelling the case](little-slack.md) pointed at the port's times instead.
