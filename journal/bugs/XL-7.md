# XL-7: a surge leaves nothing timely for 37 s

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A service can do about 113 a second, and has just served its promised 100 in time. Then 400 arrive. An eighth is also the margin that Tailbound's sizing leaves.

**Expected.** Timely answers within a few seconds.

**What happened.** 37 or 38 s with almost none. With a capacity of 127 it was about 13 s. 3 of 3 runs, and 3 controls, with twice the capacity, passed.

**Cause,** from reading the code. `core/routing/src/limiter.rs:134` to `140`. The full bucket fills the replicas' queues, and 105% of the promised rate always passes after it. The queues drain only by what is left over.

**Open.** [Its test](../../tests/known-bugs/moves/xl-7-surge-leaves-nothing-timely.py) is expected to fail.
