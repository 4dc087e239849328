# LST-5: a drained best-effort replica stops before its successor is ready

**Found by** a model. The record does not say how.

**How it shows.** Calls to a job with one such replica fail for some seconds. An eviction does the same.

**Cause.** The drain stopped every best-effort task in the entry that began it.

**Fix.** From cluster version 4, a ready replica serves on while its successor is queued. It stops once that is proven, or has found no host in 10 s.

**Tests.** `stalls::a_drained_best_effort_replica_serves_until_its_successor_does`, and the next one for a full cluster. `turns::a_host_is_drained_only_once_its_replacements_are_ready` now expects the old replica to stay.

**Cost and limits.** On a full cluster the drain takes 10 s longer. An eviction still stops the replica first, since committed work needs its memory.
