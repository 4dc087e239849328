# Judging the controller

**Decision.** A change to the controller is scored on modelled hosts (`crates/lab/judge`) and then run on real programs. The judge was
written first, and scored 0.1.0's search before that was deleted (f054d96; the three `short-*` families were scored on a patched copy).

It has 49 families of 6 cases. Four of each are for tuning, and two are kept back. Those of seed 0 have been looked at, so final figures use other seeds. The rivals
are static priority with the floor, and the best fixed caps that a sweep finds. Two families replay the noise of real services (`recorded.csv`).
A test compares the scorecard, in about 20 s on 24 cores.

**Why.** The earlier tests each pinned one rule, so each new failure got another rule. On the judge that search breaks 37% of windows
beside a shared lock, and 35% on a host that stalls when full.

**It misled us once.** It ranked the first [estimator](estimator.md) well above 0.1.0, and real programs did not. Its services had slack and were steady, and its writers did harm in
proportion to their speed. Four families (`restless`, `no-room`, `swamped`, `cache-restless`) then got services that miss their targets alone.

Seven more (bf807e4) came from [logs of real requests](estimator.md#real-programs). In `jittery-*` one thread's speed wanders, so its trouble comes in spells. In `flushes-*` a writer stalls
the service once for so many bytes, however slowly it writes. With those, the first estimator holds fewer fresh cases than 0.1.0, which agrees with the real runs.
The noise was matched by eye, and not fitted.

0.1.0 has been scored again on all of them, by putting today's model into f054d96. That changed 66 of its 228 earlier rows, and we did not trace why.

**Tuning.** One run cannot rank two policies that are three cases apart. So about 160 runs each moved every tunable up or down at random, in mirrored pairs on new seeds, and a
regression gave each one's effect. Two such rounds moved a handful of defaults. Reading the traces of single cases gained far more.

**What it still misses.**

- Its writers are paced exactly, and its jobs arrive at full speed. Real ones move in lumps, and read their own files first.
- It has one host, so no harm comes through a dependency on another.
- It has no caches or sibling threads, so it cannot say whether fewer cores beat a quota.
- Its shared lock costs nothing under a quota, so it missed that a quota makes a real one worse.
