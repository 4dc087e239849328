# XU-2: Raising the promise erases the surge from earlier incidents

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A surge causes an incident, and the promise is then changed.

**Expected.** The cause stays `surge`, or becomes `unknown`.

**What happened.** It became `none_found`: "no deploy, surge, lost host or batch work explains its start". 2 of 2 runs showed it. The control passed once.

**Cause,** from reading the code. `surge` gives up if a later version changed the promise, and `explain` takes that for no surge (`core/planner/src/causes.rs:270`).

**Open.** [Its test](../../tests/known-bugs/moves/xu-2-raised-promise-erases-the-surge.py) is expected to fail.
