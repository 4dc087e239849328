# PRO-10: a failed version was never undone, because its predecessor's room was sold

**Found by** a model tester, at c88506b.

**How it showed.** A smaller stop-first version freed memory, another job took it, and the service stayed down with no word of the rollback.

**Cause.** An heir held only its own size, and a refused rollback was dropped.

**Fix.** An heir holds its predecessor's room until its version is rolled out. A rollback that lacks room says so in the job's status.

**Tests.** `bad_versions::a_smaller_version_keeps_its_predecessors_room_until_it_is_rolled_out`, seen to fail without the fix.

**Cost and limits.** The room is sold later. It is not held for a failure after the rollout, nor on a host that the replica has left.
