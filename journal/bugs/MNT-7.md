# MNT-7: `report` lost batch attempts at an agent's orderly restart

**Found by** a model tester.

**How it showed.** 40 tasks succeeded around an agent's restart. `report` counted 39, or 29 with the server down.

**Cause.** Attempts go up with the next sketches. A stopping agent sends its last ones and waits up to 3 s for a receipt, and meanwhile goes on reaping tasks.

**Fix.** After that wait the supervisor stands still, and the waiting attempts become one more delta, which is kept for the next agent.

**Test.** `an_attempt_that_ends_after_the_last_sketches_is_kept_for_the_next_start`, which failed without the fix.

**Left.** An agent that crashes loses the attempts that it had neither sent nor written, which are those of its last 3 s at most.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
