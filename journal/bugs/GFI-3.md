# GFI-3: a job that samples its spans gets no verdict

**Found by** a model tester.

**How it showed.** If a job samples its spans in code and some calls hang, `report` gives no verdict on a promise that was kept, and blames a filter.

**Cause.** The fix of [XCA-2](XCA-2.md) weighs callers' misses against the hosts' count for every job. It stays, since a false `kept` was worse.

**Open,** with no expected failure. There was no time to try a fix.
