# XU-6: A changed program is refused for the old program's calls

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Version 2 makes 1 call where version 1 made 20, and raises its promise to a rate that the callee promises.

**Expected.** It is accepted, on probation.

**What happened.** "out of reach, because of api: 20 calls for each request, so 1,000 a second". 2 of 2 runs showed it. The control passed once.

**Cause,** from reading the code. `reach` takes the running job's calls per request for any new file (`core/planner/src/chain/verdict.rs:79`, `199`).

**Open.** [Its test](../../tests/known-bugs/moves/xu-6-fewer-calls-are-refused-for-the-old-ones.py) is expected to fail.
