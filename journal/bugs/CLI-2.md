# CLI-2: a second `rollback` deployed the bad version again

**Found by** a model tester, at c88506b.

**How it showed.** It exited with 0, and the service ran the version that the first had left.

**Cause.** Every new version stored the one before it as the last good one.

**Fix.** A rollback does not.

**Tests.** `bad_versions::a_version_that_was_rolled_back_is_not_one_to_return_to`, seen to fail without the fix.

**Cost and limits.** A job that an earlier release rolled back still holds the version that it left. Its data cannot tell that from an `apply` of the older file, so `rollback` refuses both and names `--to`:
`rollbacks::a_version_that_an_early_release_may_have_rolled_back_comes_back_only_by_its_number`. After the job's next change, rolling back far enough can still reach that version.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
