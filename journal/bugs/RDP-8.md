# RDP-8: an idle service with an unproven rate still raised `PromiseUnmeasured`

**Found by** a model tester, in the fix for [CLI-10](CLI-10.md). It was never released.

**How it showed.** `promise_idle` was 0.

**Cause.** The metric compared the whole reason, to which the doubt about the rate is added.

**Fix.** It compares the beginning.

**Test.** `reports::metrics_tell_an_idle_promise_whose_rate_is_unproven`, seen to fail with the whole reason compared.

**Cost and limits.** None.
