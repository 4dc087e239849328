# One report in flight

**Problem.** A burst of 200,000 batch tasks on 4,000 hollow hosts was *submitted* in a second but took 14 to
18 s to be confirmed. The leader used 1.6 of 32 cores, so nothing was short of CPU.

The clue was the disk: 33 MiB of log for 200,000 placements and as many confirmations. A host sent a report
whenever a task changed, and each report repeats all that is unconfirmed, so that any one of them may be lost.
As soon as the leader fell behind, every host had several reports queued, each longer than the last. The
further behind it was, the more there was to commit.

## Options

| Option | Verdict |
|---|---|
| Larger entries in the batch lane | Not tried: it lengthens what an admission waits behind, and leaves the feedback in place |
| The leader drops a report when a newer one is queued | Not tried: the repeats still cross every relay, and the queue needs an index |
| A fixed delay before each report | Not tried: it slows a quiet cluster and is too short for a busy one |
| **A host waits for its last report's confirmation, or 1 s** | No delay when idle; batches grow exactly as commits slow down |

| Three seeds, alternating, on an idle 32-core VM | Placed a second | Server's disk | Leader's memory |
|---|---|---|---|
| `baseline` | 11,605 (10,877-13,805) | 32-33 MiB | 464-497 MiB |
| 989eb02 | 31,943 (30,377-32,938) | 10 MiB | 348-374 MiB |

At cd853bd the same seeds gave 40,618 (39,526-42,471), but on another VM with no baseline beside it.

The two commits differ in more than this change. Alone, in one pair of runs on a busy machine, it took 16,933 to 55,929.
The price: after a lost report, a host's next change waits up to a second.

**A wrong guess.** The very first burst, with another seed, gave 24,518 a second and looked like the aim was met
with nothing to do. Three new seeds on an idle machine gave half of that.

What limits the rate now is the leader's work for each host that changes: measuring its room, and rebuilding
and diffing its whole assignment. Those were the top entries of a profile.
