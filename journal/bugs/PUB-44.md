# PUB-44: A `curl` check loses its flags, and the service never turns ready

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `curl -f -H "X-Probe: yes" http://localhost:8200/health`, where the service answers 401 without the header.

**Expected.** The job turns ready, or a note lists what the check lost.

**What happened.** `ready = { http = "/health" }`. On a real host the `curl` passed, and the replica was not ready after 12 s. `-u` and `-X` are dropped too.

**Cause,** from reading the code. `job.rs:202` takes the URL alone, and `compose/service.rs:197` marks the whole test as read. Kubernetes' `exec` probes use the same function.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-44-check-loses-its-header.py) is expected to fail.
