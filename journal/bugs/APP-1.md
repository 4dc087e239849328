# APP-1: a worker that exits to be restarted failed every long rollout

**Found by** a model tester, in the fix for [DEP-4](DEP-4.md).

**How it showed.** It exited with 0 every 20 s, and a rollout of over 40 s was rolled back.

**Cause.** Any two restarts during a rollout counted, also those of a replica that had passed its checks.

**Fix.** Such a replica is judged as after the rollout: by lives of under 10 s, or 30 s down.

**Test.** `bad_versions::a_proven_worker_that_is_restarted_does_not_fail_a_long_rollout`. It fails without the fix. The finder's script now passes.

**The remainder.** A version that crashed after 10 s or more of each life then counted as good. Only the exit code tells that from a worker's planned exit.
A digest now counts each replica's failed exits in a row after such lives. Two of them count as short lives do, during the rollout and the minute after it, unless an old replica was crashing too.

**Tests.** `bad_versions::a_version_whose_spells_of_work_end_in_crashes_fails_unless_the_old_ones_did`, and the lifecycle's `only_a_programs_own_failures_after_a_spell_of_work_count_as_crashes`.

**Cost and limits.** A worker that begins to end on purpose with a code other than 0 or 124 is rolled back. A second crash after that minute is not judged.
A worker that exits within 10 s is still rolled back, as the manual promises: a program that goes into the background looks the same.

**Expected failure.** `tests/known-bugs/moves/app-1-rare-crashes-fail-no-version.py` shows a part of what is open.
