# RUN-5: a new `require` stopped all replicas of a best-effort service

**Found by** a model tester, at c88506b.

**How it showed.** All three were evicted in one entry, and there was no endpoint for 6 s.

**Cause.** Replicas with the wrong labels counted as filling their places, so their successors were queued only once they had ended.

**Fix.** The new version queues their successors, and they go as in any rollout. If it is a host's labels that change, they are queued again in turns.

**Tests.** `turns::best_effort_replicas_follow_a_new_requirement_successor_first`, seen to fail without the fix.

**Cost and limits.** None.
