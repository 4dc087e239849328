# LOP-10: `exec` in a container that was starting exited with 255

**Found by** a model tester.

**How it showed.** runc said "container does not exist", for a task that was listed as running.

**Cause.** A task is running once its process 1 is, and that has yet to run `runc run`.

**Open,** with no expected failure.
