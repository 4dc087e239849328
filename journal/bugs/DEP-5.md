# DEP-5: one dead host stopped the rollback of a job with volumes

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** None of the four other replicas of five was replaced.

**Cause.** The lost place took the only turn.

**Fix.** A rollback takes a turn if all places that are down are vacant, and a majority stays up.

**Tests.** `turns::a_rollback_passes_over_a_lost_host_if_a_majority_stays_up`, seen to fail without the fix.

**Cost and limits.** A new version still waits for the host, and so does the rollback of four or fewer replicas. Going on would bring CHK-1 back for those.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
