# FCL-7: a batch rollback passes over a program that succeeded

**Found by** a model tester.

**How it showed.** After a `restart` of a batch job has failed, a later `rollback` passes over that program, and runs an older one.

**Cause.** `keep_as_good` drops the sound version in favour of the same program's failed one. Release 0.4.0 is right here, but returned to programs that had only failed.

**Open.** Its script is in `tests/known-bugs/moves`. A fix in the planner was drafted, but there was no time to test it.
