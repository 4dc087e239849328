# LST-5: a drained best-effort replica stops before its successor is ready

**Found by** a model. The record does not say how.

**How it shows.** Calls to a job with one such replica fail for some seconds. An eviction does the same.

**State.** Open. No fix was tried.

**Expected failure.** `tests/known-bugs/moves/lst-5-drain-stops-a-best-effort-replica-first.py` shows what is open.
