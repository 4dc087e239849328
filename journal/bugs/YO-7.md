# YO-7: without root, a daemon that was started under 0.5.0 runs beside its replica's next copy

**Found by** a model tester, at 5d7a47e3.

**How it showed.** Under 0.5.0, a wrapper starts `redis-server --daemonize yes` on a volume. Upgrade to 0.6.0, then `stop --wait` and `apply`.
`stop --wait` succeeded with Redis alive, and a second Redis turned ready on the same volume. When the old one was shut down, it overwrote the file, and a key that the new one had saved was gone from it.

**Cause,** from reading the code. `adopt` (crates/node/isolation/src/process.rs:190) brands only the task's session and its descendants, and a daemon has left both. `writers::check_none` sees no writer, since Redis without an append-only file keeps none open.

Open.
