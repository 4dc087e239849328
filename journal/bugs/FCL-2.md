# FCL-2: a failed rollback forgot the version that still served

**Found by** a model tester.

**How it showed.** After a failed `rollback`, a canary replaced the serving replica with no promotion, and `rollback --to` that version was refused.

**Cause.** `note_rollback` dropped the serving version when the rollback was accepted, though the rollback never rolled out.

**Fix.** From cluster version 3, the good versions that a service's rollback leaves or passes over stay in the ledger, marked `is_left`, until a version has rolled out.
Only `--to` can choose one. No automatic rollback, control or canary returns to a version that the user left. A canary is refused while a failed rollback has left such replicas serving, and is accepted after the return.

Keeping those versions for good was not tried. They would push out older versions that a plain `rollback` can reach.

**Tests.** In the planner's `rollbacks`: `the_version_that_a_failed_rollback_left_can_be_named`, seen to fail without the fix, and `a_canary_is_refused_while_only_a_version_that_was_rolled_back_serves`.
The good case is `the_version_that_a_rollback_left_comes_back_neither_unasked_nor_after_that_has_rolled_out`.

**Limit.** A rollback that rolls out and fails later has still forgotten the version that it left. Apply that version's file.
