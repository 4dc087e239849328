# X3: a check allows idle priority on a reserved task that hogs

**Found by** a model's review of the journal at 273a428.

**State.** [Restored](../restored-checks.md) for a job's group. It stays open for the task itself, for as long as [K24](K24.md) does. This is by reading, with no new attempt.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
