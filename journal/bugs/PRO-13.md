# PRO-13: a job was frozen with a file lock that a service needed

**Found by** a model tester, for an open file description's lock. K29 is the wider entry.

**How it showed.** A hiccup of 2.5 s cost the service over 12 bad seconds, as each freeze caught the job with the lock.

**Cause.** `/proc/locks` names no process for such a lock. Reading the code showed more of the kind:

- For `flock 9` in a shell script it names a process that has ended.
- A job that was known to hold the lock was still frozen for any debt to the floor, up to 10 s, and stopped by the floor's quota.
- The keeper knew nothing of locks.

**Fix.** Locks that name no living process are traced through `fdinfo`. After each freeze of a job that shares a lock, agent and keeper read its `fdinfo`,
and if they have caught it with the lock they thaw it and try again 2 ms later. Such a job has no quota.

**Test.** `guard/src/locks/tests.rs`, on real processes, and `the_floor_never_leaves_a_job_stopped_with_a_lock_whatever_it_owes`, which was seen to fail without the fix.

**Cost.** A job runs at full speed while a service waits for its lock. With agent and keeper both dead, no quota stands behind the floor for it.

**Not fixed.** A lock is found up to 0.25 s after the job is first seen with it, so a first freeze can hold it for that long. Locks that the kernel does not list, such as a database's row, are not seen.
