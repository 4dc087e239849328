# LCO-1: a restart of a system container held a replica whose volume was rightly empty

**Found by** a model tester.

**How it showed.** A host got a new boot id and kept the machine's uptime. A replica that had drained its spool waited for missing files.

**Cause.** The agent took the machine's boot for the task's end, though that was before the task had started.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
