# X5: the check of deploys covered only start-first jobs

**Found by** a model's review of the checks.

**State.** Fixed before 273a428, judged by reading. A second job is deployed stop-first. See [restored checks](../restored-checks.md).
