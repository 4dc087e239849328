# XU-12: each load test left a second uncovered

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** The second in which a test ended had a coverage of 0.5, so a deploy with no fault and no miss was `unknown`.

**Cause.** The guard followed the tested replica's ports anew, and took it for an adopted task, which may have requests in progress.

**Fix.** A replica is withheld from clients until the servers have judged its test, so the guard now takes it for a new one.

**Test.** The tester's script passes.
