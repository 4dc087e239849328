# SPEC-15: the keeper copied no output while it waited for a cgroup move

**Found by** a model's review of c88506b, by reading. It was not shown on a real host.

**How it would show.** While the kernel's cgroup lock is held, a launch waits on the keeper's only thread. A replica that fills its 1 MiB FIFO meanwhile blocks in its next log line.

**Cause.** After its first second, the wait was one read with no limit.

**Fix.** It now empties the committed tasks' FIFOs every 50 ms. The wait itself stays: after 20 s the agent replaces the keeper, which [loses nothing](K13.md),
and a host that can start none [falls silent](HOST-19.md).

**Test.** `spawn::tests::other_work_goes_on_while_a_helper_is_stuck`. It uses the new argument, so it was not run without the fix.

**Cost.** None. Exits are still told late during such a wait.
