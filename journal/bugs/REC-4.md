# REC-4: a drain never ended, and named no blocker

**Found by** a model tester, at c88506b.

**How it showed.** The replacement kept its promise without four good windows in a row, or kept exiting on its host.

**Cause.** Only a rollout had a deadline.

**Fix.** At the same deadline, a ready replacement that is no worse is accepted. One that fails is tried on one other host, and is then named as the blocker.

**Tests.** `turns::a_drain_accepts_a_replica_that_keeps_its_promise_without_a_run_of_good_windows` and `turns::a_drain_tries_one_other_host_for_a_replacement_that_crashes_and_then_names_it`, seen to fail without the fix.

**Cost and limits.** A stop-first replacement is not moved: see DEP-6.
