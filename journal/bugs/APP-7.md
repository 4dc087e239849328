# APP-7: a drain waited for a replica that was already down

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** Its check had failed for 35 s. Its host emptied, and was never `drained`.

**Cause.** A replica counted as starting for a minute after any change of phase.

**Fix.** One that has ever been ready is not starting.

**Test.** `turns::a_drain_does_not_wait_for_a_replica_that_had_ceased_to_be_ready`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
