# FLR-6: a parked job that holds a lock file deadlocks a service

**Found by** a model tester, in a review of the fix of [FLR-1](FLR-1.md).

**How it showed.** A job takes a lock file, sends what is due and lets go. After the service's hiccup of 2.5 s, the job waited 10 s and sent its backlog.
It was then parked, that is, frozen until the breach ends, with the lock. The service gave no answer for 65 and 75 s, to the end of each run.

The bug was there before that fix, but the new first wait made it likelier: 2 of 2 runs, against 1 of 3. In the earlier program's other two runs the floor never lifted.

**Cause.** `Halver::share` is 0 while a job is parked, and no reprieve lifts that.

**Open.** No fix has been tried yet. A reprieve could unpark the job, with its doubling wait.

**Test.** `tests/known-bugs/moves/flr-6-parked-with-a-lock.py`, expected to fail. Its control passes.
