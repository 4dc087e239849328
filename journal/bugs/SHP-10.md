# SHP-10: a failed canary served on when another version followed at once

**Found by** a model tester, on a running cluster.

**How it showed.** After `apply slow.toml --wait || apply unready.toml`, the failed canary served for another minute and broke the promise.

**Cause.** An outdated replica was stopped only once the present version had proven itself in its place. A rollback makes the old replica that proof, but only until the next version arrives.
The first replicas of a failed rollout without a canary waited in the same way.

**Fix.** A replica whose version failed, was rolled back or gave way to another canary stops as soon as the last good version serves its place.
The first try let the next version inherit that replica's room, so that twice as many unproven replicas started at once. That room is now the last choice.
Stopping it in the rollback's own entry was weighed, but would miss a version that arrives before the rollback.

**Test.** `a_failed_replica_does_not_wait_for_a_version_that_follows_at_once`.
