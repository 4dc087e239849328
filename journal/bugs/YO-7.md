# YO-7: without root, a daemon that was started under 0.5.0 runs beside its replica's next copy

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Under 0.5.0, a wrapper starts `redis-server --daemonize yes` on a volume. The agent has no root. Upgrade to 0.6.0 or beyond, then `stop --wait` and `apply`.

**Expected.** The stop ends the daemon, or the replica waits.

**What happened.** `stop --wait` succeeded with Redis alive, and a second Redis turned ready on the same volume. When the old one was shut down, it overwrote the file, and a key that the new one had saved was gone from it.

**Runs.** 3 runs of 3. 2 controls that start the job after the upgrade passed, and so did 2 with root. This is a rest of a bug of 0.5.0, which the upgrade's notes do not name.

**Cause,** from reading the code. `adopt` (crates/node/isolation/src/process.rs:190) brands only the task's session and its descendants, and a daemon has left both. `writers::check_none` sees no writer, since Redis without an append-only file keeps none open.

**Open.** [Its test](../../tests/known-bugs/moves/yo-7-daemon-of-an-upgraded-host-runs-twice.py) is expected to fail.
