# RZ5-2: after a rollback, any new count lets `--unused` take the replicas beyond it

**Found by** a model tester, who tried to break the fix of [RL5-1](RL5-1.md).

**How it showed.** A version with three replicas was rolled back to one. After `scale db 2`, `--unused` deleted the third's data.

**Cause.** `--unused` took every replica beyond a count that a user had given, even one that had raised the count. That was first judged to be the rule, and only the manual changed.

**Fix.** A folder is [unused](../verified-copies.md) only if a user lowered the count past it. `volume list` marks those folders, and `volume remove` prints them and has `--dry-run`.

**Test.** `unused_spares_the_replicas_of_a_version_that_was_rolled_back`.
