# XU-14, XU-10: one hang of a dependency made requests look free

**Found by** a model tester.

**How it showed.** A dependency answered nothing for 12 s. The caller's reservation fell from 0.81 to 0.12 cores, and its promise read `holding`. The forecast for its peak fell from 0.74 to 0.33 cores.

**Cause.** The windows in which hung requests end have many requests and almost no CPU. The guard against that went by failures alone, and forgot them within a few windows, while the mean of the CPU kept those windows for up to 60.

**Fix.** Failures and misses now fade with the mean that they spoil. While they are notable, or the promise does not hold, traffic can raise a cost and never lower it.

**Test.** `sizing::an_outage_of_a_dependency_makes_no_request_cheaper`, with requests that fail, are left, or drain late.

**Cost.** A service that is always over its target keeps its size until it holds again.
