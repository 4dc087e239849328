# HOST-19: with no keeper to be had, dead replicas stayed ready

**Found by** a model tester, at c88506b.

**How it showed.** The task disk failed, or the task folder was emptied. After 90 s the job was still 1 of 1 ready with no process, and was not
replaced.

**Cause.** The supervisor tried for a keeper for ever and did nothing else. The watchdog asked only whether its runtime turned.

**Fix.** The watchdog counts the turns of the supervisor's loop, and silences the host when they stand still for 30 s. An agent whose task folder was
emptied exits, since only a start makes it anew.

**Tests.** `stalls::a_host_that_can_start_no_keeper_loses_its_replica_to_another`, which failed against c88506b. The tester's two cases pass.

**Cost.** None.
