# XV-2: A counter of `watch` falls

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Clients close their sending side, and wait for the answer.

**What happened.** `tailbound_watch_unknown_requests_total` went 10, 0, 10, 0. 2 of 2 runs, and the control passed. A promise with two targets did not make it fall.

**Cause,** from reading the code. `node/watch/src/tally.rs:165` adds the requests that still wait. `metrics.rs:52` does not take them out, as it does for two other counters.

**Open.** [Its test](../../tests/known-bugs/adopt/xv-2-watch-counter-falls.py) is expected to fail.
