# PRO-17: a rollback needed the room of the replica that had failed

**Found by** a model tester, at c88506b.

**How it showed.** That replica kept its endpoint, and half of all requests failed for good.

**Cause.** The old replica had been shrunk for the new one, and could not grow back beside it.

**Fix.** If a rollback lacks room, failed replicas whose places older ones serve are stopped first. It may also replace replicas stop-first.

**Tests.** `bad_versions::a_rollback_takes_the_room_of_the_replica_that_failed`, seen to fail without the fix.

**Cost and limits.** A start-first job may have a gap in a rollback on a full cluster.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
