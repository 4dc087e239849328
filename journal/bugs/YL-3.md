# YL-3: `--if-version` does not see a waiting version, so an acknowledged deploy is overwritten

**Found by** a model tester, in release 0.6.0.

While a migration runs, two pipelines each apply their own build with `--if-version 1`.

Both exited with 0. The first build never ran, is not in `history`, and no event says that it was dropped. By hand: its `--wait` exits with 3, where the manual says 4, and `plan` does not mention the version that it would drop.

**Cause.** `core/planner/src/admit.rs:104` compares only `current.version`, which a waiting version does not move. `defer` (`core/ledger/src/deferred.rs:175`) overwrites the earlier one. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
