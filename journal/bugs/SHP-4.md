# SHP-4: a tighter promise failed an equal canary

**Found by** a model tester, on a running cluster.

**How it showed.** Both versions answered in 200 ms, and the target went from 2 s to 500 ms. The canary "did worse", at 41% of its target against 10%.

**Cause.** Each tail is a share of its own version's target.

**Fix.** The old tail is converted to the tighter target. A looser target is not converted, since its author expects a slower program. Tails of different quantiles are not compared.

**Test.** `a_tighter_target_does_not_make_an_equal_canary_slower`.
