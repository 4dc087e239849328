# X7: four tests of coverage were removed

**Found by** a model's review of the checks.

**State.** Fixed before 273a428, judged by reading. Three are restored, and the fourth now checks the flow. See [restored checks](../restored-checks.md).
