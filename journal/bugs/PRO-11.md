# PRO-11: a stop-first version that failed every request was rolled out

**Found by** a model tester, at c88506b.

**How it showed.** `--wait` exited with 0, and nothing was undone.

**Cause.** The checks of the tail needed an old replica that was still there.

**Fix.** The ledger keeps how the old replicas did under traffic. If they had any, every new one must be proven before the rollout ends, and a breach fails it unless they were in breach too.

**Tests.** `bad_versions::a_stop_first_version_is_held_to_what_its_predecessor_did`, seen to fail without the fix.

**Cost and limits.** A stop-first deploy of a promise under traffic ends after its warm-up and four windows, not after 2 s.
