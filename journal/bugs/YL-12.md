# YL-12: A service's new version starts though its migration was cut short

**Found by** a model tester, in release 0.6.0.

One `apply` submits a slow migration and its service. The operator gives the migration up with `rollback migrate`, which runs the old, finished migration again.

Its event said "waits for run 2 of migrate". Run 2 was stopped, and the version started after run 3. Build 2 served on schema 1, and `wait` exited with 0.

**Cause.** `turn_of` (`core/ledger/src/deferred.rs:136`) asks for the latest runs anew at each look. `Deferred` does not store the runs that it awaits. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
