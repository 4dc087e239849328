# PRO-10: a failed version was never undone, because its predecessor's room was sold

**Found by** a model tester, at c88506b.

**How it showed.** A smaller stop-first version freed memory, another job took it, and the service stayed down with no word of the rollback.

**Cause.** An heir held only its own size, and a refused rollback was dropped.

**Fix.** An heir holds its predecessor's room until its version is rolled out. A rollback that lacks room says so in the job's status.

**Tests.** `bad_versions::a_smaller_version_keeps_its_predecessors_room_until_it_is_rolled_out`, seen to fail without the fix.

**A version that dies seconds after each start** was rolled out after 2 s, and its room sold before it failed. A smaller replica must now be ready for 10 s, which also keeps a start-first predecessor
that long. `a_smaller_version_that_dies_seconds_after_each_start_has_left_room_for_its_rollback` was seen to fail without that.

**Cost.** The room is sold later, and each step of a rollout to a smaller size takes 8 s more.

**A version that first failed after it had served for 10 s** still found its room sold. The ledger now notes where the larger program ran, and the planner gives that room to no other committed work until the trial ends.
See [one verdict](../one-verdict.md). The tests are in `ways_back.rs`. A job that is applied into that room is refused for an hour, or until a promised version is proved, and the refusal says why.

**Left.** A lost replica with nowhere else to go takes the room. A trial that began under release 0.6.0 holds none, and nor does a `rollback` after the trial.
