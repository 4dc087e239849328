# XC-1: `apply --wait || rollback` took the good version away when the migration failed

**Found by** a model tester, in 0.6.0.

**How it showed.** A service's new version was dropped, or still waited, and `rollback` put the program before the serving one back.

**Cause.** `rollback` looked only at the versions that had started.

**Fix.** A version that waits is the job's newest. A `rollback` gives up only that version, and is refused after it was dropped. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_rollback_undoes_only_the_version_that_waits_or_was_dropped`.

**Cost.** After a dropped version, going further back takes `--to`.
