# MNT-2: a version that failed its load test was rolled out

**Found by** a model tester, on the fix for [RRM-1](RRM-1.md), which caused it. It was never released.

**How it showed.** Six replicas required a label that two of six hosts had. A version that needed five was rolled out, though a lost host left three.

**Cause.** An accepted promise was judged as if its replicas were spread over every host ever known.

**Fix.** Only hosts that could take a replica count: not forgotten, with the labels, and with room. Lost and drained ones still do. No other use of `host_slots` takes it for a number of usable hosts.

**Test.** `needs::hosts_that_a_job_cannot_use_pass_no_slow_version`, which failed without the fix.

**Cost.** None.
