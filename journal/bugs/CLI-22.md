# CLI-22: a stopped job had no latency

**Found by** a model tester.

**How it showed.** Ten minutes after a stop, the route said that there was no such job.

**Cause.** It did not look at the job's record, as `report` does.

**Fix.** It does.

**Test.** `stored::a_job_of_which_only_a_record_is_left_still_has_its_latency`. It opens a folder that c88506b left eleven minutes after a stop.

**Cost.** None.
