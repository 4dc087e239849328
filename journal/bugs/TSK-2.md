# TSK-2: a second agent that refused to start made the running one end its tasks

**Found by** a model tester, on the fixes that followed c88506b. The fix for [ADM-3](ADM-3.md) caused it.

**How it showed.** An agent was started by mistake on a running host, with its token and another data folder. It refused to run, but the first was revoked by then.

**Cause.** It enrolled, which voids the former key of its name, before it looked at the task folder.

**Fix.** An agent that has yet to enrol first looks for a live agent of its name and cluster among the task folders. One that is given another `--task-dir` as well cannot be told from a replacement machine, and still takes the name.

**Test.** `volume_safety::a_second_agent_on_the_same_machine_is_refused_before_it_takes_the_name`, which failed without the fix.

**Cost.** None.
