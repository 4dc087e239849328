# FLT-7: a reserved job's first promise skipped the `spike` bar

**Found by** a model tester, at c88506b.

**How it showed.** A file that was refused under a new name was accepted as the next version of a reserved job.

**Cause.** Any version with ready replicas before it counted as a promise already owed. An heir of the same size was not checked against its neighbours at all.

**Fix.** A promise is owed only if a replica that it takes over from has one. Otherwise it is checked as new, also where it inherits its room.

**Tests.** `hot_hosts::the_first_promise_of_a_reserved_job_is_a_new_one`, which failed without the fix.
The tester's case passes.

**Cost.** None.
