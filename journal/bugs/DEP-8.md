# DEP-8: the room kept for a rollback held up a shrinking rollout

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** A host died in mid-rollout, and the job stayed at two of three replicas.

**Cause.** The replacement needed the kept room, which was freed only once the replacement was ready.

**Fix.** That room is freed when a replacement finds none.

**Tests.** `bad_versions::a_lost_replica_gets_the_room_that_was_kept_for_a_rollback`, seen to fail without the fix.

**Cost and limits.** A new change in the log, `FreeKeptRoom`. A rollback may then lack room.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
