# GHO-3: late output of `exec` in a container is dropped

**Found by** a model tester.

**How it showed.** A process that outlived the command printed a line, and the client never got it.

**Cause.** Since the fix of [RHS-2](RHS-2.md), the session ends with the command.

**Kept.** Tasks without a container do the same, and `docs/job-exec.md` says so.
