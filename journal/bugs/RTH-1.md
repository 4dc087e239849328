# RTH-1: a job that was frozen for one service held a lock that another needed

**Found by** a model tester, in the retest of [the curb](K20.md).

**How it showed.** One service's curb froze a job while it held a lock that the kernel does not list. A second service on the host answered nothing for 92 s.

**Cause.** The curb let stopped work run only while the task that it was for had bad windows. A job that a finding had frozen was never let run.

**Fix** (`harm/reprieve.rs`). Any task on the host that suffers or falls silent while jobs are stopped gets them [a reprieve](../../docs/protection.md#shared-locks), whoever stopped them.
Reprieves grow longer while they help, and rarer while they do not.

**Test.** `controller/tests/host/locks.rs`. Three of its tests were seen to fail without the fix: the job had not run after 100 s.
The tester's script was lost. In a new one the job computes for 0.1 s at a time under a lock folder. In one run each, the second service was silent for 39 s before, until the run ended, and for 3.2 s after.

**Cost.** A service that keeps missing its target by itself now lets a neighbour's frozen culprit run: at most 8 bad windows in the first minute of the test, and ever fewer.
The judge holds 177 of 196, as before.

**A wrong first try** counted the bad windows that had led to the freeze, and so undid it at once. One of the judge's cases broke.

## Need anything be frozen?

| On the judge's 196 cases | Held | Extra bad windows |
|---|--:|--:|
| Freezing, with reprieves | 177 | 0.43% |
| The search and the curb never go below their lowest caps | 162 | 1.06% |
| Every stopped job runs under a low cap for a tick in each 10 s | 171 | 0.47% |
| Only those that the curb stopped with no finding do | 175 | 0.43% |

Some jobs break windows at any speed, such as a writer that syncs. Nor would the lowest caps mend this bug: at a hundredth of a core, 0.1 s of work under a lock takes 8 s.
They would not settle [K21](K21.md) either, since the floor paces by freezing too.

**Not fixed** ([K29](K29.md)). A host does not see a service on another host wait, nor a reserved one that no promise calls.
