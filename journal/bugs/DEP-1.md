# DEP-1: a best-effort rollout replaced nothing while one place was empty

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** With a fixed port on every host, and one host dead or one replica too many, a good version stayed queued.

**Cause.** The empty place took the only turn.

**Fix.** An old replica also makes way if the room that was last freed has been taken, or none has been freed yet.

**Tests.** `turns::a_best_effort_rollout_without_spare_room_passes_over_a_place_that_was_empty`, seen to fail without the fix.

**Cost and limits.** One more replica is down during each step.
