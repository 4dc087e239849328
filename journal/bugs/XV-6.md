# XV-6: The counters of `watch` have no type

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Any scrape of `watch --metrics-listen`.

**What happened.** The page is OpenMetrics, and is served as the text format 0.0.4. Its `TYPE` and `HELP` lines lack `_total`, so they do not belong to the samples. 2 of 2 runs, and the control passed. `promtool check metrics` exits with 3, also for a `quantile` label on two gauges.

**Expected.** The page and its `Content-Type` agree.

**Cause,** from reading the code. `node/watch/src/metrics.rs:97`, and `PROMETHEUS_TEXT` in `node/transport/src/daemon.rs`.

**Open.** [Its test](../../tests/known-bugs/adopt/xv-6-watch-counters-have-no-type.py) is expected to fail.
