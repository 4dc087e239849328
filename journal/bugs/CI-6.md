# CI-6: tests that took spare CPU for granted

**Found by** a model, which looped the tests of 273a428 on six overloaded CPUs.

| Test | Cause | State |
|---|---|---|
| `the_keeper_holds_batch_work_…`, `each_attempt_counts_once_…` | They wait for best-effort work, which rightly starves on CPUs that others fill | `scripts/test` now gives each test CPUs of its own. The tests are unchanged, and can still starve under `cargo test` on a busy machine |
| `unchanged_servers_agree_…` | Its client timed each request from when it was due, so its own wait for a CPU counted as the server's. This is inferred | It times from the sending. The thresholds are unchanged, and a second model found it no weaker |
| `a_replica_that_turns_slow_…` | It once saw 11 errors | Not traced. It passed 18 of 18 runs, six at a time on two CPUs |

**Cost.** None.
