# RRM-2: a rollback dropped the replicas that had been added

**Found by** a model tester.

**How it showed.** A service grew from one replica to two in its second version. A rollback took it to one, and the promise broke.

**Cause.** The fix of [PRO-4](PRO-4.md) left rollbacks out.

**Fix.** A rollback keeps them too, and goes without them only if they do not fit.

**Tests.** `needs::a_rollback_keeps_the_replicas_that_were_added`, which failed without the fix.
The tester's case passes.

**Cost.** None.
