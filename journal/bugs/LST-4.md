# LST-4: an unready replica is listed again when its agent returns

**Found by** a model. The record does not say how.

**How it shows.** It turned unready while the agent was down, and stays listed until its check has failed `failures` times.

**State.** Open. No fix was tried.

**Expected failure.** `tests/known-bugs/moves/lst-4-unready-replica-is-listed-again.py` shows what is open.
