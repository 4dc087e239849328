# XC-6: two writes with one `--if-version` both succeeded

**Found by** a model tester, in 0.6.0.

**How it showed.** Both waited for a migration, and the second replaced the first.

**Cause.** A version that waited had no number.

**Fix.** It has one, which is the job's `ETag` and what `plan` prints. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_conditional_write_must_name_the_version_that_waits`.

**Cost.** While a version waits, a job's `version` is still the one that runs, so a client must use the `ETag`.
