# TCO-1: `scale` during a smaller canary passes a team's quota

**Found by** a model tester, at c6735949.

**How it showed.** One replica of 250 MiB got a canary of 100 MiB, and was scaled to four. `team list` showed 1000 of 1000 MiB, yet a new job of 600 MiB was admitted.
In the other direction, going from one replica of 400 MiB to four of 100 MiB with a canary is refused, as needing 1.56 GiB.

**Cause.** The added places are granted at the old size after `declare` has stored the claim, and `grant` never calls `recount_claim`. The refusal gave a true figure: the three added places would have run the old version until the promotion.

**Fix.** During a canary every place counts at the old size, whether or not it has been granted. If the quota has no room for the added places at that size, the job keeps its old count until the promotion.
The rules of this fix, and of TCO-3, TCO-8, TCO-9, TCO-12, UOP-3 and UOP-7, begin with cluster version 2. The entry that raises the version counts every team again.

**Test.** `quotas::replicas_that_are_added_during_a_canary_count_at_the_old_size` and `more_and_smaller_replicas_wait_for_the_promotion_if_old_ones_would_pass_the_quota`.
The planner's random tests now run with a quota, so that every entry's claims are audited. That showed a stale claim in the first form of this fix, which did not count again at a promotion.

**Cost.** Release 0.4 cannot open the data once the version has risen. A job with a promise or volumes is still refused if its added places do not fit at the old size.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
