# RRM-4: a bad version was never undone on a host that came back smaller

**Found by** a model tester.

**How it showed.** A smaller version could not start, and its rollback was refused.

**Cause.** The fix of [UPG-6](UPG-6.md) passed room that the host lacks only to a smaller version.

**Fix.** A rollback may have it too, and so may the successor of a replica that is not ready.

**Tests.** `hot_hosts::a_bad_version_is_undone_on_a_host_that_came_back_smaller`, which failed without the fix.
The tester's case passes.

**Cost.** None.
