# SHP-2: a drain gave an unjudged canary all of the traffic

**Found by** a model tester, on a running cluster.

**How it showed.** A job of one replica had a canary. After a drain of the old replica's host, only the canary ran. A job of two was left with one of each.

**Cause.** An old replica runs beside each canary, in a place that belongs to the new version. Nothing could start the old program there.

**Fix.** While such a replica is missing or has to leave, the canaries lend their places to the old version and run on. The usual replacement does the rest.
An extra place was weighed, but `max_replicas`, quotas and the promotion would each have had to know of it.

**Test.** `the_old_replica_beside_a_canary_is_replaced_with_the_old_program_too`. The test of a sick host had expected the lost replica, and now wants five old ones and the canary.

**Second reading.** Another model found both changed checks as strict as before, and repeated the drains of one and of two replicas on a running cluster.
