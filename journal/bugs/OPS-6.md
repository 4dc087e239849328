# OPS-6: after a restore, a task with no process was `running`, `ready` and an endpoint

**Found by** a model tester, at c88506b.

**How it showed.** A restored backup listed a task as running. Its host had no process for it, and never said so.

**Cause.** The task waited on its host for another copy of its replica to end. A host reported nothing for a task that waits for its first launch, so the backup's state stood.

**Fix.** Such a task reports that it is in back-off, and why (`lifecycle/src/task.rs`, `hindrance`). So does one whose volumes are held after a restore.

**Test.** `a_replica_that_waits_for_its_earlier_copy_says_so`, in the lifecycle's tests. It failed with that reason taken out, and the tester's script is right with it.

**Cost.** None.

**Later.** A task that pulled an image or waited for memory just after a restore still reported nothing. It now reports `Starting`: `restored_servers_hear_that_a_replica_whose_launch_is_under_way_has_no_process`.
