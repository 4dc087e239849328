# SHP-9: `restart` during a canary restarted only the canary

**Found by** a model tester, on a running cluster.

**How it showed.** The command was accepted, but the old replicas ran on, also after a rollback. They would have kept a secret that had been changed.

**Cause.** A restart is a new version, and the old replicas' places belong to the last good one.

**Fix.** It is refused until the canary is promoted or rolled back.

**Test.** `a_restart_that_could_reach_only_the_canary_is_refused`.
