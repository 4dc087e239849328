# XS-7: The sum over a job's callers leaves out all but 128 of them

**Found by** a model tester, at 5d7a47e3.

**Trigger.** 300 services on eight hosts call `auth`, which promises 5 requests a second. Their own figures add up to 6.

**Expected.** `over_promise`, as with 100 callers that ask about as much.

**What happened.** The sum read 3, and all 300 were told `fits` and were `holding`. Shown in 2 of 2 runs. The control passed twice.

**Cause (read).** Only `MAX_CALLERS` are logged (`core/planner/src/reconcile/depend.rs:19`), and `Demands::sum` reads only those.

**Open.** [Its test](../../tests/known-bugs/cells/xs-7-callers-beyond-128-are-left-out.py) is expected to fail.
