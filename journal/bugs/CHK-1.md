# CHK-1: a stop-first rollout cost a group its majority

**Found by** a model tester, at c88506b.

**How it showed.** With one of three replicas sick or on a dead host, a rollout stopped a healthy one.

**Cause.** Turns counted only places whose replacement was under way, and unready replicas went beside them.

**Fix.** Every place without a ready, heard replica counts against the turns of those that serve. Unready ones have turns of their own, and so go first.

**Tests.** `turns::a_sick_replica_is_replaced_before_any_that_serves` and `turns::a_stop_first_rollout_waits_for_a_silent_host`, seen to fail without the fix.

**Cost and limits.** A stop-first rollout or rollback waits while a replica's host is silent. A host still counts as heard for up to 3 s after it dies.
