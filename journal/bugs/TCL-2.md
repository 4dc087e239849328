# TCL-2: hedges hide a hanging canary, which is promoted

**Found by** a model tester, at c6735949.

**How it showed.** A job had `idempotent` routes and a p99 promise. Its canary never answered 5% of its requests, read 0.00% failed and late, and was rolled out.

**Cause.** This is inferred. A hedge wins at half of the target, and cancels the first attempt. Hosts do not count a request that is given up so soon, and the canary's `served` uses only their counts.

**Open.** No fix has been tried yet.

**Test.** `tcl-2-hedges-hide-a-hanging-canary.py` in `tests/known-bugs/moves` is expected to fail.
