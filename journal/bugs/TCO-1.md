# TCO-1: `scale` during a smaller canary passes a team's quota

**Found by** a model tester, at c6735949.

**How it showed.** One replica of 250 MiB got a canary of 100 MiB, and was scaled to four. `team list` showed 1000 of 1000 MiB, yet a new job of 600 MiB was admitted.
In the other direction, going from one replica of 400 MiB to four of 100 MiB with a canary is refused, as needing 1.56 GiB.

**Cause.** The added places are granted at the old size after `declare` has stored the claim, and `grant` never calls `recount_claim`. The refusal was not traced separately.

**Open.** No fix has been tried yet.

**Test.** `tco-1-canary-scale-passes-quota.py` and `tco-1b-canary-refused-within-quota.py` in `tests/known-bugs/moves` are expected to fail.
