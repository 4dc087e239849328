# YL-15: `plan` passes a service that `apply` refuses

**Found by** a model tester, in release 0.6.0.

The last run of the job in the service's `after` has failed.

`plan` exited with 0 and printed the command to apply. `apply` exited with 2.

**Cause.** `plans.rs` plans `without_waiting`, which also skips the refusals in `must_wait` (`core/planner/src/deferred.rs:43`). This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
