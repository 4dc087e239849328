# Counts that outlive an agent's crash

Bugs: LIM-1, MNT-7 and TCO-7.

## The problem

A request waited in the agent's memory at three stages: for its span (up to 0.6 s), for its second to close (1.25 s), and for a receipt or the spool on disk (1.4 s). A crash lost all three,
with spans that had been acknowledged and batch attempts that had ended. An agent that was killed 0.3 s after 20 requests counted none of them.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A mapped file in the task folder, with running totals that servers track | A write to a mapped page waits for the disk's journal, and batch jobs stall that disk just when measurements matter. Servers would need a second way to count |
| Write the spool from its own thread, without a sync | A file that lags has open windows which have since gone up, and the next agent would send them again |
| Answer an export only after the next tick | An SDK that sends one batch at a time would get ten batches a second |
| A `memfd` that the keeper holds | It is lost if both die, and changes the keeper's protocol |
| **A log in `/dev/shm`, written before each effect** | |

## The design

`guard/src/stash.rs` appends an entry before an export is answered, when an attempt ends, and at each tick. A tick's entry has everything that is in no delta, and the deltas that were just made.
It is written under the uplink's lock, before those can leave. So wherever the agent is killed, each request is either open or in a delta that has a name.
The next agent resends the deltas under their names, and takes the open windows for its own. They vouch for nothing, so the coverage of those seconds stays low.

If a write fails, the file is deleted, since a stale one would count requests twice. The file's name has the task folder's inode, so a copy of that folder does not share it.

**A wrong guess.** Whether a span counts depends on the task's source, which the first tick chooses. We took the 100 ms before that tick to be negligible. The first test lost spans there,
because an SDK that has been retrying exports at once. A promised task's exports now wait for that tick.

## CPU time

The ledger already counted a later sum of CPU time from zero, and agents always sent sum 1. So a lost sum had to be recovered, from a synced copy in the data folder, and both could be lost.
A sum is now numbered by the fleet second in which it began, and a task whose sum may have been lost begins another at its next launch. The copy and its syncs are gone.

## What no agent can keep

- **Packets that it has not read.** Nothing waits for a tap, so a killed reader always leaves some. Here that is a tick, or 0.35 s for a reply that only silence ends. They are like requests that come while it is dead, and coverage shows both.
- **The last seconds before a power cut,** and the CPU time since the last reading on disk. Keeping them would take a sync before each answer.

Two losses are left that could be mended. An attempt is lost if the agent is killed between removing its cgroup and the next write. The callers' counts that a router has handed to the agent wait in the feed for their second to close, and are not stashed. Callers' coverage shows that.

## Measured

In one run, three exporters sent 406,653 spans with retries, while their agent was killed 36 times and stopped 4 times at random moments. The only server was paused through ten of those restarts.
The history had exactly 406,653. The file held 49 kB. The CPU that the stash takes was not measured.

## An independent trial

A model that did not write it killed an agent four times among 400 requests. All were counted, also when `/dev/shm` filled after the start. With `/dev/shm` full from the start, read-only, or holding a damaged file, 200, 0 and 51 were counted.
The agent kept running each time, and `report` said `unknown`. It warned of the first two, and not of the damaged file.
