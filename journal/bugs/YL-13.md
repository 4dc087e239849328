# YL-13: `status` hides a stopped service's waiting version

**Found by** a model tester, in release 0.6.0.

A stopped service is applied again, and waits for its migration.

It said only `stopped`, as did `GET /v1/jobs/web`, while the list said `pending`. Then the service started.

**Cause.** `node/server/src/routes/jobs.rs:72` revives the old record before `deferred::first` looks, and the list does not. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
