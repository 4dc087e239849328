# LCO-4: an emptied volume was served if the agent was paused

**Found by** a model tester.

**How it showed.** While the agent was paused, a replica ended and its files were deleted. The replica started empty.

**Cause.** Only an agent that had never seen the task run read the keeper's `vacated` file.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
