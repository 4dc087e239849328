# BOP-14: `agent-teardown` found no host, and deleted a running replica's volume

**Found by** a model tester, at 273a428.

**How it showed.** `agent-teardown --with-volumes` was run without the agent's `--task-dir`. It said that it found no host, but had killed the tasks and deleted the volumes.

**Cause.** It looked for the agent's lock only in the task folder. The cgroups and the default volumes are the same under any `--task-dir`.

**Fix.** It is refused while the data folder is locked, or while the default volumes' mark names another task folder that is at work. If it finds cgroups and no folder, it says so.

**Test.** `volume_safety::a_teardown_without_the_agents_task_dir_ends_and_deletes_nothing`.

**Cost.** None.
