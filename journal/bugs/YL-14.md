# YL-14: `wait` exits with 0 after the service's new version was dropped

**Found by** a model tester, in release 0.6.0.

`apply shop/`, and `wait web` as a later step. The migration has failed by then.

Exit 0, with "web version 1 is rolled out". `status` knew that the new version was dropped.

**Cause.** `node/server/src/routes/outcome.rs:28` heeds a deferred version only while it still waits. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
