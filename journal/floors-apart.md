# Service-wide floors apart from the history

**Problem.** Servers found a breach that hops between hosts by reading the latency history, under its lock. So a floor waited for a copy, a
rollup or a disk, and a history that stood still after a step of the clock ordered none. The reader of a relay's bundles waited for that lock too.

| Option | Outcome |
|---|---|
| Keep ten seconds of whole cells apart | Not built. It merges every histogram a second time, and a verdict needs only the exact counts |
| Keep the bundles, and merge a job's cells only once a host calls it bad | Not built. The history consumes each bundle, so all would be cloned |
| **Keep ten seconds of counts, with the names of their deltas** (`feed/src/hub/breach.rs`) | Chosen |

The reader now gives each bundle to that watch, and queues it for the history. A relay's probes go through the same queue, so hosts still put off their
sketches when the history is behind. The watch has no rosters: a window is complete when it has as many tasks as any of the ten before.

Four calls took the history's lock on the runtime's own threads, where they could stop beacons too. They now run aside.

**Cost.** The watch takes about 4% of what the history does: see the [benchmark](agreed-history.md#cost). A job that has just shrunk is judged up to 2 s later.
The queue holds up to 200,000 cells, about 100 MB. If the history stalls for so long that it fills, the reader waits, since a dropped bundle comes back as thousands of resends.
