# PUB-52: During a throttle, the batch slice refuses containers with CPU limits

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Under `--enforce`, a runtime makes a cgroup in the throttled slice, and gives it a limit of one CPU. The script makes the runtime's write. No runtime was run.

**Expected.** The write succeeds, and the new work is throttled with the rest. At the least, the manual should say that it fails.

**What happened.** `EINVAL`, with the slice's quota at about half a CPU.

**Cause,** from reading the code. `crates/node/isolation/src/cgroup/lent.rs:251` sets a quota on the slice, and v1 refuses a larger one beneath it. Pacing by freezing alone already works, when a child has a limit.

**Also seen once.** While the slice has `cpu.idle` (line 101), its owner's write to `cpu.shares` gets `EINVAL`.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-52-throttle-refuses-new-containers.py) is expected to fail.
