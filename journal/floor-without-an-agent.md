# A floor that fails closed

## The problem

The floor [paces jobs by freezing and thawing them](knobs.md). An agent that stopped with a job thawed left it at full speed for
the 2 s that the keeper waited. A test that pauses the agent at that moment saw no throttle at all.
With the keeper dead too, that lasted until the next agent.

## Options

| Option | Verdict |
|---|---|
| Wait less for the agent's heartbeat | Not built. It came from the agent's main loop, which waits for the disk just when a writer is being throttled |
| Each restarts the other | Not built. The service manager owns the agent, and one that came back by itself would fight an operator's restart. It does nothing for a pause |
| Smooth caps at the floor's share, on CPU, disk and link | Not built. A cap of 44% on a job that runs 44% of the time leaves 19% |
| **A lease from the guard's own thread** | Chosen. It lasts 2 s, but 0.2 s at the floor. A closed socket ends it at once |
| **A CPU quota of 48%, counted over 500 ms** | Chosen too. A paced job stays under it. Writers and senders need CPU time in proportion to their progress, so it slows them as well |

## Measured

Speed as a share of that before the breach, in three runs each on a VM with 2 cores and cgroup v1. The agent was stopped with the
CPU hog thawed. For the last two rows we thawed every job by hand, which is the worst case.

| | CPU hog | Buffered writer | Sender |
|---|---|---|---|
| The floor, without the quota | 0.42-0.44 | 0.34-0.39 | 0.37-0.45 |
| The floor, with it | 0.44-0.46 | 0.31-0.43 | 0.34-0.42 |
| The first second of a pause | 0.13-0.28 | 0.11-0.28 | 0.15-0.31 |
| Both dead, without the quota, over 4 s | 0.94-1.04 | 0.78-1.28 | 0.90-1.24 |
| Both dead, with it | 0.48-0.51 | 0.41-0.46 | 0.31-0.53 |

So the quota costs nothing that these runs can show. It holds a job to about half, not strictly under: in the first second after
the deaths one ran at 0.66.

On a machine with a load of 270, the guard missed its short lease about once a second. Such a takeover is cheap, since the keeper's floor
ends at the next lease and not with its half-second cycle.

## Frozen for ever

The guard used to undo the keeper's work only when it noticed a gap in its own ticks. Reading that code showed a race: a keeper that
froze everything just after, and was then killed, left it so. The guard now takes over whenever a keeper lifts its floor or is replaced.

With both dead, a frozen job stays frozen until an agent starts. That is the safe side, and after 15 s the servers run its tasks elsewhere.
