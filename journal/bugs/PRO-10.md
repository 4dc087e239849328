# PRO-10: a failed version was never undone, because its predecessor's room was sold

**Found by** a model tester, at c88506b.

**How it showed.** A smaller stop-first version freed memory, another job took it, and the service stayed down with no word of the rollback.

**Cause.** An heir held only its own size, and a refused rollback was dropped.

**Fix.** An heir holds its predecessor's room until its version is rolled out. A rollback that lacks room says so in the job's status.

**Tests.** `bad_versions::a_smaller_version_keeps_its_predecessors_room_until_it_is_rolled_out`, seen to fail without the fix.

**A version that dies seconds after each start** was rolled out after 2 s, and its room sold before it failed. A smaller replica must now be ready for 10 s, which also keeps a start-first predecessor
that long. `a_smaller_version_that_dies_seconds_after_each_start_has_left_room_for_its_rollback` was seen to fail without that.

**Cost.** The room is sold later, and each step of a rollout to a smaller size takes 8 s more.

**Left.** A version that first fails after it has served for 10 s can still find its room sold, as can a `rollback` that is ordered later. Holding the room for the minute in which a version can fail was weighed:
a job that is applied straight after `--wait` would be refused, as would another job's replacement. `tests/known-bugs` has the case.
