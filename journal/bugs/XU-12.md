# XU-12: each load test left a second uncovered

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** The second in which a test ended had a coverage of 0.5, so a deploy with no fault and no miss was `unknown`.

**Cause.** The guard followed the tested replica's ports anew, and took it for an adopted task, which may have requests in progress.

**Fix.** A replica is withheld from clients until the servers have judged its test, so the guard now takes it for a new one.

**Test.** `a_version_is_tested_in_the_room_that_is_free_before_it_takes_traffic`, in `crates/tailbound/tests/hosts/capacity.rs`, demands full coverage from the test's end on.

**Not explained.** A first test demanded it of the whole deploy, with a load test that filled the host for 88 s. It failed in one of six runs, with several such tests on four CPUs of an overloaded machine, and did not print its windows.
Three more runs of that deploy, and six with the replica's start delayed by up to 3 s, had every second covered. A pause of the agent or lost packets would explain it, and should lower coverage.
