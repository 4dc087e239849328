# GHO-4: a daemon that `exec` started ran twice

**Found by** a model tester.

**How it showed.** Without root, it outlived an emptied task folder, and the volume had two writers.

**Cause.** The command did not get the host's number, by which [RHS-4](RHS-4.md) finds daemons.

**Fix.** It gets it.

**Cost.** None.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script was not rerun.
