# MNT-7: `report` lost batch attempts at an agent's orderly restart

**Found by** a model tester.

**How it showed.** 40 tasks succeeded around an agent's restart. `report` counted 39, or 29 with the server down.

**Cause.** Attempts go up with the next sketches. A stopping agent sends its last ones and waits up to 3 s for a receipt, and meanwhile goes on reaping tasks.

**Fix.** After that wait the supervisor stands still, and the waiting attempts become one more delta, which is kept for the next agent.

**Test.** `an_attempt_that_ends_after_the_last_sketches_is_kept_for_the_next_start`, which failed without the fix.

**A crash** lost the attempts of its last 3 s, until [the stash](../counts-through-a-crash.md) kept them. The test is `reports::an_attempt_that_ends_just_before_its_agent_is_killed_counts_once`.
