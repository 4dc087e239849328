# XV-4: Under `watch --enforce`, the owner cannot write the cgroup's CPU weight

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A write to `cpu.shares`, even of the value that it had.

**Expected.** The write succeeds, or the manual says that it fails.

**What happened.** It failed with `EINVAL`. 2 of 2 runs, and the control passed. No runtime or kubelet was tried.

**Cause,** from reading the code. `lent.rs:93` sets `cpu.idle` for the whole watch. The kernel's `sched_group_set_shares` refuses any weight for an idle group.

**Open.** [Its test](../../tests/known-bugs/adopt/xv-4-watch-makes-the-owners-update-fail.py) is expected to fail.
