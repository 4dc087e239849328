# GHO-5: root's teardown missed the daemon of a host without root

**Found by** a model tester.

**How it showed.** It said "removed", and the daemon lived.

**Cause.** It looked for daemons only if the caller had no cgroups.

**Fix.** It also looks if the task folder is another user's.

**Cost.** Such a teardown reads the limits of every process.

**No test.** The draft in 2dd84def submitted its job before its host was ready. It never passed, and was taken out. The tester's script was not rerun.
