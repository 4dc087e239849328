# TF-6: a service with no ready replica was on `probation`

**Found by** a model tester.

**How it showed.** A `holding` service's only replica was killed 20 s after its `apply`. While it refused every request, the promise read `probation`. After 70 s the same gave `broken`.

**Cause.** The minute in which a new version may start went on after its rollout was complete.

**Fix.** It ends with the rollout.

**Test.** `a_promise_that_has_just_rolled_out_is_broken_once_no_replica_is_ready` in `crates/core/planner/tests/decisions/admission.rs`.
