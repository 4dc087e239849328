# RL5-3: a deploy waits for a dead replica whose image is being pulled

**Found by** a model tester. The fix of [REC5-2](REC5-2.md) caused it.

**How it showed.** A host came back re-imaged, and its pull hung. A stop-first deploy of another image still waited after 100 s, with no reason given. It goes on when the pull ends, within 15 minutes.

**Cause.** The replica counts as silent, and a silent one gets no turn.

**Fix.** The replica is now known to be down, and is replaced first. See [readiness](../readiness.md).

**Test.** `readiness::a_stop_first_deploy_does_not_wait_for_a_dead_replica_whose_image_is_being_pulled`. The tester's script passed before it was removed.
