# RRM-3: added replicas barred a mended version

**Found by** a model tester.

**How it showed.** A slow version had grown to two replicas. A faster program, with one larger replica, was refused for want of room for two.

**Cause.** The fix of [PRO-4](PRO-4.md) kept the added replicas at any cost.

**Fix.** Another program with another `cpu` starts at its file's count if they do not fit. Any other refusal says that they are kept, and how to have fewer.

**Tests.** `needs::added_replicas_that_do_not_fit_bar_no_new_program_with_a_new_size`, which failed without the fix.
The tester's case passes.

**Cost.** None.
