# FLT-9: a service that computed without requests looked idle

**Found by** a model tester, at c88506b.

**How it showed.** A guaranteed task kept a one-core host full with background work for 30 s, and half of the new promises went there.

**Cause.** Admission counted a task at its mean over windows with requests, which stands still without them and in a warm-up.

**Fix.** A task counts at no less than a short mean of all its windows, or than the lesser of its last two.

**Tests.** `hot_hosts::a_service_that_computes_between_its_requests_counts_at_once`, which failed without the fix.
The tester's case passes.

**Cost.** A task that computes beyond its reservation for seconds as it starts takes that room from newcomers meanwhile.
