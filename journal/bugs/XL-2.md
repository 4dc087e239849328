# XL-2: traffic that moves between proxies is refused within the promised rate

**Found by** a model tester, at 5d7a47e3.

**Trigger.** 95 evenly spaced requests a second, against a promise of 100. They go through one gateway or router for 6 s, and then through the other. The service is late.

**Expected.** None is refused.

**What happened.** 66 to 77 of 2,280 were refused, in the two seconds after each move. 4 of 4 runs, and 3 controls passed. It also showed at 900 of 1,000 a second, but not at 90 of 100 with a service that was less late.

**Cause,** from reading the code. `core/routing/src/dispatcher.rs:249`. The other proxy's fading rate still counts as a rival, and `limiter.rs:137` charges each request to a bucket that is then tiny.

**Open.** [Its test](../../tests/known-bugs/moves/xl-2-moved-traffic-is-refused.py) is expected to fail.
