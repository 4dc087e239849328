# ZV-3: a rollout that added `calls` put the callee at risk

**Found by** a model tester.

**How it showed.** A job on three hosts got a version that calls a healthy service. That service read `at_risk`, with silent routers, during the rollout. Release 0.6.0 read `holding`.

**Cause.** `Proxies::index` and `has_caller` read the caller's current spec for tasks of every version. A router whose tasks call nothing sends no report.

**Fix.** A router is expected for what each task's own version calls.

**Test.** `callers::a_router_is_not_missed_for_a_task_whose_own_version_calls_nothing`.
