# X1: a check excused a fall of a shown count

**Found by** a model's review of the checks.

**State.** Fixed before 273a428, judged by reading. The check was restored with the fix of [K3](K3.md). See [restored checks](../restored-checks.md).
