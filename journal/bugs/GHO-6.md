# GHO-6: a daemon ran twice after its data folder had moved

**Found by** a model tester.

**How it showed.** Without root, with the keeper dead and the task folder emptied, the volume had two writers.

**Cause.** The new task folder had another key, and only that key's daemons were killed.

**Fix.** The agent also kills those of the key that last used the volumes, where it already removes that key's cgroups.

**Cost.** Such a start reads the limits of every process once more.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script was not rerun.
