# APP-2: a best-effort rollout that lost a host rolled a good version back

**Found by** a model tester, in the fixes for [DEP-1](DEP-1.md) and [DEP-10](DEP-10.md).

**How it showed.** With a fixed port on every host, one was drained 2 s after the `apply`. No other replica made way.

**Cause.** The end of any of its tasks was taken for room that had been made for the rollout, and was yet to be filled.

**Fix.** The ledger records where room was really made, as [APP-3](APP-3.md) needs.

**Test.** `turns::a_best_effort_rollout_goes_on_when_a_host_is_drained_just_after_it_began`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
