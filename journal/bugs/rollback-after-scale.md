# `rollback` left the bad code running, and `scale 1` left two replicas

**Found by** a model tester.

**How it showed.** After a bad deploy and then a `scale` or `restart`, `rollback` exited with 0 and changed no code. After automatic growth, `scale JOB 1` said "No change".

**Cause.** A job kept one good version, which the scale replaced. A scale was compared with the file, and not with the count that ran.

**Fix.** See [where a rollback goes](../rollback.md).

**Tests.** `rollbacks.rs`, in the tests on real hosts and in the planner's.
