# APP-6: a drain gave only one failed replacement another host

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** With two replacements on a faulty host, the drain never ended.

**Cause.** The one try was counted for the job.

**Fix.** It is counted for each replica.

**Test.** `turns::a_drain_tries_another_host_for_each_replacement_that_crashes`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
