# LCO-3: an emptied volume was served if the copying tool kept times

**Found by** a model tester.

**How it showed.** With the agent down, a replica ended, and `rsync -a --delete` copied an old, empty folder over its volume. The replica started empty.

**Cause.** The agent read the folder's modification time, which such tools set to the source's.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
