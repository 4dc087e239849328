# YPL-2: `wait` exits with 4 after a user's successful rollback

**Found by** a model tester. 0.4.0 has it too.

**How it shows.** A file with more `replicas` fails. `rollback --wait` exits with 0, and a later `wait` with 4.

**Cause.** `Job::undone_failure` took a user's rollback for an automatic one. The job's `rollout` in the API stayed `failed` for the same reason.

**Fix.** A rollback is automatic only if its note names no token. Every client's write names one.

**Test.** `rollbacks::a_clients_rollback_of_a_failed_version_is_the_latest_work`, seen to fail without the fix.

**Cost.** After a user's rollback, the failed version's evidence is in `history`, and no longer in `status`.
