# MNT-3: an older best-effort task could take all of its class's process ids

**Found by** a model tester, in the fix of [RSC-3](RSC-3.md).

**How it showed.** The class's limit fell to 302 at a launch, and an older task kept its own of 359. It ran away, and a best-effort service failed every request.

**Cause.** Only the task being launched got the lower limit.

**Fix.** Each launch sets every best-effort job's limit to three quarters of the class's. Lowering the tasks' own was weighed: nothing could raise them again, as the cgroup does not keep `max_processes`.

**Test.** `crowds::together_they_may_have_half_of_the_machines_process_ids_at_most`. It fails on the program before the fix.

**Cost.** One write for each best-effort job on the host at each launch. One job's tasks together now have three quarters of the class's ids, and not all. Two runaway jobs can still fill the class.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
