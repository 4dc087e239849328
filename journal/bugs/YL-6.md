# YL-6: A waiting version's secret can be deleted

**Found by** a model tester, in release 0.6.0.

`secret delete`, while an accepted version that uses the secret waits for its migration.

It passed. The migration ran, and the version was then dropped. By hand, another team could likewise take the waiting version's host name.

**Cause.** `core/ledger/src/apply/access.rs:64` looks at jobs, and not at waiting versions. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
