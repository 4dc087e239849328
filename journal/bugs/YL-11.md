# YL-11: `apply --wait || rollback` undoes the last good deploy when a migration fails or is slow

**Found by** a model tester, in release 0.6.0.

Builds 1 and 2 have rolled out. Build 3 is applied with its migration. The migration fails, or outlasts `--timeout`. Then `rollback web` runs.

`rollback` exited with 0 and replaced build 2 with build 1. With no earlier version, `rollback` is refused with 2 and the waiting version still starts (seen by hand). FCL-4 needs a refused file. Here the file was accepted, so no refusal is logged for its proposed fix to find.

**Cause.** `core/planner/src/deferred.rs:38` plans an ordinary rollback, and line 52 only adds the drop to it. A waiting or dropped version is no deploy to `rollback_target`. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
