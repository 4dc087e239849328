# CLI-22: a stopped job had no latency

**Found by** a model tester.

**How it showed.** Ten minutes after a stop, the route said that there was no such job.

**Cause.** It did not look at the job's record, as `report` does.

**Fix.** It does.

**Test.** Only the tester's script, which takes eleven minutes.

**Cost.** None.
