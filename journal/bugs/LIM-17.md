# LIM-17: a job runs freely while a service waits for its lock

**Found by** a model's review of the manual. It is the cost of [PRO-13](PRO-13.md), and stays.

**Why no system could do otherwise.** The service waits for the job's progress, so any throttle of that job lengthens the breach. Only killing the job frees the lock sooner, and that may spoil what the lock guards.
The job is stopped once it has let go, and what it used is [no longer forgiven](BRE-1.md).

**Test.** `a_freeze_is_put_off_until_the_job_has_let_go_of_a_lock_that_is_waited_for`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
