# APP-13: a slow dependency could not be rolled back, because of its callers

**Found by** a model tester.

**How it showed.** A bad version made its callers slow on every host. Its rollback, and a mended version, were refused with `tail`.

**Cause.** Only a job's own replicas were left out of the check of a host's tails.

**Fix.** So are the services that wait for the job, as declared or seen. Not every call is seen, so a new version may also start beside an older replica that is over
target. Such hosts are still the last choice. An assignment names the callers, so that the host does not decline the task.

**Tests.** `hot_hosts::a_slow_dependency_can_be_mended_beside_the_callers_that_it_slows`, which failed without the fix.

**Cost.** One field in wire format 4 and in the agent's record 3.
