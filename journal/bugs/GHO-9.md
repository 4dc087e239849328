# GHO-9: a teardown without root ended tasks and said "found no host"

**Found by** a model tester.

**How it showed.** It was given another `--task-dir` than the agent's.

**Cause.** Sessions, like cgroups, are found under any task folder, but the message went by cgroups alone.

**Fix.** It says that it ended the host's tasks, as it does with cgroups.

**Cost.** None.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script was not rerun.
