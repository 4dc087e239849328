# RUN-9: replicas that a drain had crowded never spread after a new version

**Found by** a model tester, at c88506b.

**How it showed.** Both stayed on one host.

**Cause.** A replica that was older than the present version was taken to be where a client's request had put it.

**Fix.** The ledger notes which replicas the planner placed by itself.

**Tests.** `turns::replicas_that_a_drain_crowded_spread_again_after_a_new_version_too`, seen to fail without the fix.

**Cost and limits.** Replicas that an earlier release placed have no such note.
