# XC-15: `plan` accepted what `apply` refused

**Found by** a model tester, in 0.6.0.

**How it showed.** The service's migration had failed.

**Cause.** To show placements, `plan` skipped the whole question of waiting.

**Fix.** It asks the same question, and only then shows the version as if its turn had come. See [the essay](../versions-and-runs.md).

**Test.** `migrations::a_plan_is_refused_as_the_version_would_be`.

**Cost.** None.
