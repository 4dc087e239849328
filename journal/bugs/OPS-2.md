# OPS-2: a replica ran twice on one volume after its agent's data folder moved

**Found by** two model testers, at c88506b.

**How it showed.** The agent was started with another `--data-dir`, or enrolled afresh. The first process went on serving, and a second started on the
same volume. A confirmed write was lost.

**Cause.** The task folder and the cgroups were named by a hash of the data folder's path, so the agent saw none of its tasks. The volumes were named
by the host alone.

**Fix.** The agent looks for a task folder of its name and cluster before it makes a new one, and adopts the tasks in it. The volumes' folder names
the task folder that uses it, and an agent with another refuses to start while that one has an agent or a live task. A lock would not do: programs
close inherited files, and the keeper may die before its tasks. The keeper reads the data folder's path again from each agent, and takes the folder
for deleted only if its disk is there without it.

**Tests.** `volume_safety::an_agent_whose_data_folder_was_moved_adopts_its_replica` and `an_agent_does_not_start_beside_tasks_that_have_its_volumes`.
Both failed against c88506b. The testers' four cases pass.

**Cost.** To change `--task-dir` on a host with volumes, its tasks must be ended first.
