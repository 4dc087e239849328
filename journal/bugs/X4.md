# X4: a check of reports waited until the servers agreed

**Found by** a model's review of the checks.

**State.** Fixed before 273a428, judged by reading. The wait is deleted. See [restored checks](../restored-checks.md).
