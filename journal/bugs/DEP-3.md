# DEP-3: a cold start failed a plain restart

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** A lone stop-first replica was slow for 4 s and had no `warmup`. Its restart was failed, and it was stopped a second time for the same program.

**Cause.** A new replica was held to the promise even after the old one had gone.

**Fix.** That does not apply to a restart, since undoing it changes nothing.

**Tests.** `bad_versions::a_cold_start_does_not_fail_the_restart_of_a_lone_stop_first_replica`, seen to fail without the fix.

**Cost and limits.** A changed version whose cold start breaks the promise still fails. It needs a `warmup`.
