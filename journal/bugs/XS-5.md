# XS-5: Of the hosts that call a service, only eight have their calls carried down the chain

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Twelve real agents each run one service that is promised 10 requests a second, and calls `auth` once for each. `auth` promises 100, and gets 120.

**Expected.** Every caller is told `over_promise`, and is on probation.

**What happened.** Eight were told `fits`, "80 with its other callers". Four were still `not_known` after two minutes, "since no calls to it have been counted". All twelve were `holding`.
Shown in 2 of 2 runs. The control, with eight callers, passed twice. With 1,000 hollow hosts and 900 services of ten calls each, 41% of a sample of the direct calls were uncounted after 70 s.
The same sum decides refusals, the called job's scaling and forecasts. Those were not run.

**Cause (read; the count of eight matches).** Merged reports name only eight callers, always those with the lowest hashes while none misses (`core/wire/src/callers.rs:13`). `calls_from` gives nothing for any other host (`core/planner/src/callers/mod.rs:202`).

**Open.** [Its test](../../tests/known-bugs/cells/xs-5-only-eight-hosts-calls-are-counted.py) is expected to fail.
