# FCL-12: an unchanged apply reports another version's failure

**Found by** a model tester.

**How it showed.** An unchanged `apply --wait` exits with 4 if an overlapping run of an earlier version failed.

**Cause.** `Awaited::of_version` takes in other versions' overlapping runs.

**Open.** Its script is in `tests/known-bugs/moves`. A fix in the planner was drafted, but there was no time to test it.
