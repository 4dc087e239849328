# WCO-3: old best-effort replicas are placed by their canary's file

**Found by** a model tester.

**How it showed.** During a canary, replicas of the old version went to hosts that their `require` ruled out, and took their secrets along. With a smaller canary, a host of 2,048 MiB ran 2,336 MiB.

**Cause.** The dispatcher and the ledger checked a host against the job's newest file, and then made the task from the version that owns its place.

**Fix.** Both use the version of the task that is first in the queue, for labels and memory. The dispatcher does so for ports and spread too, and places one version of a job in a round.
An old replica on a host that its own file rules out is moved. A canary that has queued for 10 s behind an old replica goes to the front, or it would fail for the other's lack of room.

**Test.** `canaries::old_best_effort_replicas_go_only_where_their_own_file_allows`, `old_best_effort_replicas_need_their_own_memory_and_ports` and `a_canary_does_not_queue_behind_an_old_replica_that_fits_nowhere`.

**Cost.** In cluster version 1 the ledger keeps its old check, so an old replica waits for a host that suits both files.

**Left open.** By reading, a canary that fits nowhere holds up the old replicas that queue behind it, until it is placed or rolled back.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
