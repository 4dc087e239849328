# CLI-1: a version that fitted on no host took a best-effort service down

**Found by** a model tester, at c88506b.

**How it showed.** A typo in `memory` or `require` stopped every old replica. The rollout never failed, and `--wait` never returned.

**Cause.** An old replica made way whenever the queue was old, whether or not that helped. A wrong label stopped replicas at once. Only placed tasks had a deadline.

**Fix.** An old replica makes way only in a counted turn, and only if the new one would then fit on its host. A version that leaves a former place queued for 60 s fails. A change of `require` alone can be undone too.

**Tests.** `turns::a_best_effort_version_that_fits_nowhere_stops_nothing_and_is_undone`, seen to fail without the fix.

**Cost and limits.** A version that fits only if two old replicas leave one host fails and is undone.
