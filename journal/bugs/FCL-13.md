# FCL-13: a scale beside a canary is lost

**Found by** a model tester.

**How it showed.** A `scale` to the count in a canary's file is lost when the canary is rolled back.

**Cause.** Such a scale makes no version, so nothing notes it.

**Open.** Its script is in `tests/known-bugs/moves`. A fix in the planner was drafted, but there was no time to test it.
