# SHP-3: a failed canary undid a `scale`

**Found by** a model tester, on a running cluster.

**How it showed.** A service was scaled from 2 to 4 during a canary. When the canary failed, two healthy replicas of the old program were stopped.

**Cause.** Only a client's rollback kept a count that was set by hand.

**Fix.** The automatic rollback of a canary keeps it too. That of an ordinary rollout still returns to the last good count, as released.

**Test.** `a_failed_canary_does_not_undo_a_scale`.
