# LCL-3: `wait` reported a failure that `status` did not show

**Found by** a model tester.

**How it showed.** A deploy failed, and its automatic rollback failed and then recovered. `wait` exited with 4, while the API called the rollout `complete`.

**Cause.** `wait` read the job's history. The API still read only the latest failure, which the recovery had cleared.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
