# FCL-2: a canary replaces the serving replica after a failed rollback

**Found by** a model tester.

**How it showed.** After a failed `rollback`, a canary replaces the serving replica with no promotion, and `rollback --to` that version is refused.

**Cause.** `note_rollback` drops the serving version when the rollback is accepted, though it never rolls out.

**Open.** Its script is in `tests/known-bugs/moves`. A fix in the planner was drafted, but there was no time to test it.
