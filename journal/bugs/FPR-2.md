# FPR-2: stop-first canaries never started beside an old replica in breach

**Found by** the planner's random test of canaries, on seed 11061.

**How it showed.** Two canaries waited for good for their old replicas to be stopped.

**Cause.** A third replica, of the old version, had started during the canary and broke the promise. It was judged as if it ran the new version, so it was never proved. Its place counted as down, and no other replica got a turn.

**Fix.** An old replica that replaces none is accepted at its deadline, as it is outside a canary.

**Tests.** `canaries::a_stop_first_canary_starts_though_an_old_replica_that_was_just_added_is_in_breach`, and that seed. Both were seen to fail without the fix.

**Cost and limits.** The canaries still wait for that deadline, 60 s after the `warmup`. By reading, they wait on if that replica has failed every request.
