# TCL-2: hedges hid a hanging canary, which was promoted

**Found by** a model tester, at c6735949.

**How it showed.** A job had `idempotent` routes and a p99 promise. Its canary never answered 5% of its requests, read 0.00% failed and late, and was rolled out.

**Cause.** A hedge wins at half of the target, and cancels the first attempt. Neither the host nor the router counted an attempt that was given up so soon.

**Fix.** Routers report those attempts for each replica. The comparison counts them as misses of either version. They do not count against the promise, since they may have been in time.

**Tests.** `canaries::a_canary_that_loses_to_hedges_is_undone_unless_the_old_version_does_too` and `crates/core/routing/tests/meter.rs`, both seen to fail without the fix.
The tester's script now ends with a rollback.

**Cost and limits.** One new field in routers' reports, which routers and relays of 0.4.0 leave out. A canary that needs over half of its target much more often than the old version fails, even if it would have answered in time.
For a rollout with no canary, see [UCL-2](UCL-2.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
