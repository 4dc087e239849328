# CON-2: scaling down stopped the only ready replica

**Found by** a model tester.

**How it showed.** Of two replicas the first failed its check. `scale web 1` stopped the second, and every request failed.

**Cause.** A replica that was scaled away was stopped with no look at those that stay.

**Fix.** For each place that has no ready replica, one that was scaled away serves on. It goes anyway if its host is drained, or if the place has found no room, since it may hold that room itself.

**Tests.** `turns::a_scale_down_keeps_a_ready_replica_for_each_place_until_its_own_is_ready`, seen to fail without the fix, and `a_replica_that_was_scaled_away_gives_its_room_to_a_place_that_finds_no_other`. The tester's script passes.

**Cost.** Such a scale stays in progress until the sick replica recovers, and is shown as failed after 60 s.
