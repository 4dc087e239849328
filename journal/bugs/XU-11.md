# XU-11: A load test sends a dependency five times what it promises

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A job with a `load_test` makes several calls for each request. Tailbound had already counted the 5.

**Expected.** The dependency gets at most its promised 60 a second from the test.

**What happened.** It got 325 a second. With `--quota`, where it answers 429 beyond twice its promise, live requests failed, and in one run `report` called both promises `missed`. 2 of 2 runs showed it, and 2 of 2 with `--quota`. The control passed once.

**Cause,** from reading the code. `shared_limit` takes the dependency's promised rate as the cap on the test's own requests (`core/ledger/src/apply/capacity.rs:56`). It ignores the calls per request, and the live traffic.

**Open.** [Its test](../../tests/known-bugs/moves/xu-11-load-test-overruns-its-dependency.py) is expected to fail.
