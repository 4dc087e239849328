# RDP-8: an idle service with an unproven rate still raised `PromiseUnmeasured`

**Found by** a model tester, in the fix for [CLI-10](CLI-10.md). It was never released.

**How it showed.** `promise_idle` was 0.

**Cause.** The metric compared the whole reason, to which the doubt about the rate is added.

**Fix.** It compares the beginning.

**Test.** Only the finder's script.

**Cost and limits.** None.
