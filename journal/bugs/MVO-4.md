# MVO-4: a full task disk hid an emptied volume

**Found by** a model tester.

**How it showed.** With the agent down and the task disk full, a replica ended and its volume was emptied. The replica started empty.

**Cause.** The keeper's note of the task's end needed a new block.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
