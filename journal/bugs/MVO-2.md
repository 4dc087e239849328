# MVO-2: a late volume disk left a volume unguarded

**Found by** a model tester.

**How it showed.** A host crashed, and its agent returned before the volume disk. The job was stopped and the disk mounted. Files that were deleted later went unnoticed, and the replica started empty.

**Cause.** The agent noted once what a task had left, and dropped that step if it could not claim the disk.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
