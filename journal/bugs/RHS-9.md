# RHS-9: a launch on a frozen volume disk stops the agent

**Found by** a model tester. The fix of [BOP-22](BOP-22.md) caused it, and [RHS-1](RHS-1.md) mended only a replica's end.

**Cause.** `Replica::note` deletes a mark on the supervisor's thread. Other jobs' tasks are not restarted until the disk thaws.

**Open,** with no fix tried and no test. The fix stays, since starting a replica empty was worse.
