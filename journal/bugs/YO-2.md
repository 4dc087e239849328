# YO-2: a host that loses root, and keeps its key, is sent its tasks' secrets

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A root agent runs a job with a volume and a secret. Tear the host down, give its folders to an ordinary user, and start the agent as that user.

**Expected.** The secret is withheld, as it is when the host enrols afresh.

**What happened.** The replica started without root, with its secret, and still ran 30 s later. `why` showed nothing wrong. Another team's task read the secret from the task folder. In one run, jobs without volumes also started with their secret, and were then evicted.

**Runs.** 3 runs of 3, and 2 controls of 2 passed.

**Cause,** from reading the code. `withholds_secrets` (crates/core/ledger/src/labels.rs:66) applies only after a change of key. The planner evicts a misplaced task only afterwards, and never one with volumes (crates/core/planner/src/reconcile/roster.rs:56).

**Open.** [Its test](../../tests/known-bugs/moves/yo-2-host-without-root-gets-secrets.py) is expected to fail.
