# RFL-1: a job with a backlog of 3 s kept 59% while its agent kept dying

**Found by** a model tester, who tried to break the first fix of [PCD-2](PCD-2.md).

**How it showed.** In a breach, the agent was killed or started every 5.1 s. A sender and a writer let out 3 s of work each time.

**Cause.** Each handover turned a debt of 10 s into a wait of 4 s.

**Fix.** The wait is the largest debt.

**Test.** `no_handover_lets_it_through_sooner` has a job with a backlog of 4 s, and was seen to fail without the fix.
