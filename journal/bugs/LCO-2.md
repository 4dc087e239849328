# LCO-2: a task folder with whole-second times held a drained spool

**Found by** a model tester.

**How it showed.** With the agent down, a replica deleted its last file and exited in the same second. It then waited for missing files.

**Cause.** The time of the task's end was the modification time of the keeper's `vacated` file, which ext4 with 128-byte inodes rounds down.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
