# PCD-2: each change between agent and keeper let a paced job's backlog through 2 s later

**Found by** a model, in the histories that it read for [PCD-1](PCD-1.md).

**How it showed.** A sender that owed 8 s let out its backlog again 2.2 s after its agent was killed, and again after a restart. On the model, a job that catches up on 2 s kept 95% under a handover every 2.1 s.

**Cause.** Debt is not handed over, and the wait that stands in for it was 2 s, no longer than the backlogs that the floor is meant to cover. The test handed over every 1.5 s, so the job never ran in it.

**Fix.** Whoever takes over assumes the most that a job can owe, 10 s, and the wait's own constant is gone. The first fix waited 4 s, which was not enough ([RFL-1](RFL-1.md)).

**Test.** `no_handover_lets_it_through_sooner` now tries every period from 1.5 to 15 s, and was seen to fail without the fix.

**Cost.** A job that uses the disk or network stays frozen for 10 s after its agent stops or starts, or until the floor lifts.
