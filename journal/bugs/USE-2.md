# USE-2: a ready replica was published at a port where nothing listened

**Found by** a model tester, at c88506b.

**How it showed.** A service with its `ready` check on a management port, and a start of over 30 s, was listed at the unused `PORT` for up to 5 s. A
deploy gave 502s. One that listened only on its second named port stayed there for good (USE-9).

**Cause.** Readiness did not wait for the search for the port, which by then asked every 5 s. The search chose one named port before it knew which
listened.

**Fix.** When a task turns ready, its ports are asked afresh before that is reported. Every public port is asked, in the manual's order.

**Tests.** The lifecycle's `tests/addresses.rs`, whose two tests failed without the fix. The tester's two cases pass.

**Cost.** A few connections on the host, between a good answer and its report.
