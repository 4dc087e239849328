# TSK-4: after a restart of its agent, a stopping batch task stayed frozen

**Found by** a model tester, on the fixes that followed c88506b. The fix for [HOST-18](HOST-18.md) caused it.

**How it showed.** A throttled task that needed 0.6 s of CPU to save got 0.3 s in 100 s, and was killed.

**Cause.** The guard learned of a stop only when a signal was sent, and the next agent rightly sends no second one.

**Fix.** An agent that adopts a task which was asked to stop tells its guard so.

**Test.** The tester's script is right with the fix. `floor::the_next_agent_too_spares_a_stopping_task_the_floors_quota` fails without it.

**Cost.** None.
