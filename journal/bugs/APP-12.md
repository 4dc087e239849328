# APP-12: a rollback forgot `max_replicas`

**Found by** a model tester, in the fix for [CLI-14](CLI-14.md).

**How it showed.** `scale 6`, `scale 3`, `rollback` and `scale 2` lost the file's 4.

**Cause.** The hidden value was kept for the present version only.

**Fix.** It is kept for the last good one too.

**Test.** `bad_versions::a_rollback_of_a_scale_keeps_the_files_max_replicas`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
