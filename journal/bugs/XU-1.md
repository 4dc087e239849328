# XU-1: A brief batch job's calls are counted as a service's

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A batch task of a few seconds calls `api` from a host of `web`. One run is enough (`--once`).

**Expected.** `web` makes 1 call for each request, and is `holding`.

**What happened.** "4 calls for each request", and 6 and 7 in other runs, not marked as an estimate. The verdict was `over_promise`, and `web` was on `probation`, "not proven above 25". By the code, the same figure refuses higher rates and scales the callee. 3 of 3 runs showed it. The control passed once.

**Cause,** from reading the code. `sample` sets the last seconds' calls against the tasks that are on the host now (`core/planner/src/chain/fanout.rs:125`). The batch task has gone. A worker that keeps running was handled rightly.

**Open.** [Its test](../../tests/known-bugs/moves/xu-1-batch-calls-count-as-the-services.py) is expected to fail.
