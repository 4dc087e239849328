# CI-14: an agent exited because its new keeper found its lock taken

**Found by** a run of the cluster tests, in one of about 300. An agent ended with "the keeper ended as it started", and the keeper had logged nothing.

**Cause.** A keeper exits silently only if another process holds its lock. The agent takes that lock for a moment, to see that the last keeper has gone, and gave it up by closing it.
Another thread starts the router at the same time. A child that is forked in that moment shares the lock until it calls `exec`.
The mechanism was shown in a small program, where 2,266 looks found the lock taken, and none did with an explicit unlock. That the failed run met it is inferred.

**Fix.** A look at a lock ends with an unlock, which frees it for every copy of the descriptor.

**Test.** `a_look_at_a_lock_leaves_it_free_though_another_thread_starts_a_process`. It needs two CPUs to show the bug.

**Cost.** One system call.
