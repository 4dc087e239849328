# XCN-3: the old replica beside a canary stays on a host that lost its label

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** The other old replicas moved, since [WCO-3](WCO-3.md). This one was still there after 60 s.

**Cause.** It fills no place, so it is replaced only while the canary lends its own. The canary did so for a drain or a sick host, and not for a lost label.

**Fix.** The canary lends its place if the old version's file rules the host out and allows another.

**Test.** `canaries::the_old_replica_beside_a_canary_leaves_a_host_that_lost_its_label_if_another_has_it`, seen to fail without the fix. The tester's script passes.

**Cost and limits.** If the other hosts lack room, the place stays lent, as in a drain. In cluster version 1 the replica stays, like the other old ones.
