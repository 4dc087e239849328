# Moving batch work to where it does no harm

This is the design of 0.1.0. [Placing batch work once](placing-once.md) replaced it.

## The problem

A host's controller can only choose between a promise and the job that hurts it. A disk writer beside an fsync service
keeps 0 to 6% of its speed at a safe cap. On a host whose services never touch the disk it keeps all of it.

## The design

Hosts report proven pairs: culprit, victim, resource, and the share that the culprit keeps. The ledger remembers them,
so a new leader knows them too. From these the planner guesses what a job would keep on any host: the reported share
beside a known victim, 30% beside a service that was hurt through the same resource, and 85% beside an untried one. A
throttled task moves when that gains 15% of its progress.

Profiling jobs before placing them, as Paragon does, was not built. It needs idle hosts and a library of synthetic
neighbours, and it describes a job's first minutes, whereas jobs change phase. Learning from real harm costs one or two
bad windows for each new pair.

## Steps, with the `fleet` scenario's harvest

Single runs of 120 to 240 s on four VMs. The controller changed between them too, so the steps are not isolated.

| Step | Harvest |
|---|---|
| Move a throttled culprit, swapping with an innocent task if the target is full | 0.80 |
| Also spread jobs that keep one disk or link busy | 0.91 |

The first step sent both disk writers to the same tolerant host, where they kept 0.46 and 0.64. Neither was throttled,
so nothing looked wrong to the planner.

## What failed

- **Two culprits traded places for ever.** The simulator found it in 4 of 6,000 seeds, with 125 moves in one run. Both
  hurt a service that was on both hosts, and each swap counted the *other* task's escape from a freeze as gain. A
  partner's gain no longer counts, a mover is valued at its safe share and not at a passing freeze, and each further move
  of a task waits twice as long.

- **A writer was sent to a service that syncs.** In one `fleet` run the planner spread disk users onto the fsync service's host, which had not
  been hurt yet, and paid a bad window to learn better. Each digest now says which services wait for the disk, and they count as hurt before.

## Moving for want of CPU

Tasks are placed on their declared `cpu`, and moves for harm leave some hosts with three hungry jobs and others with one. We first
left this alone, since a digest showed only what a job used, and a sleeping task on a busy host looked starved. Hosts now also
report what a job's threads wait for (bf383db), and the planner works out each job's fair share on both hosts.

The test is the product of all their speeds. The sum would not change when a job leaves one full host for another, although
one job at full speed and three at a third is worse than four at a half. Only tasks under two minutes old move: a task at half
speed that is half done gains nothing by starting again.

Two `fleet` runs of 240 s then harvested 0.95 and 0.96, where three of 600 s had averaged 0.86. They ran on quieter machines,
and with the [slow start](slow-start.md), so this is not the gain of these moves alone.

In a later run one task moved five times in four minutes, following the idle CPU that a phase-changing neighbour left. Endless jobs
score the same for that, but a real one would have started from nothing each time. A task that has moved twice now stays.

## Short tasks

A task counts at its declared `cpu` until it has been measured, so tasks of under 3 s never ran more than one to a core. An array of
70 ms compiles left a fifth of a host idle, and did 0.71 of what a shell loop did. While only such jobs wait, they now get two places
a core (d9b0a37). Charging a job at its measured use for each task was rejected on paper: the count of tasks changes at once and
the measurement a second later, so each placement would make room for the next.

## Limits

A move restarts the task, so long batch tasks move late or never. Harm is remembered by job, so a job that is submitted
under a new name each time is learned anew each time.
