# CLI-16: two metrics were not what the manual says

**Found by** a model tester, at c88506b.

**How it showed.** `batch_starved_seconds` read a busy job's whole age between two tasks. Reserved jobs had no `service_replicas_*`.

**Cause.** The first counted from when the queue was last empty. The second listed promises only.

**Fix.** The ledger notes when a job with a queue was last left without a task. Both gauges cover reserved services.

**Test.** `records::a_job_is_starved_only_since_its_last_task_left_a_host`, and `reports::metrics_tell_an_idle_promise_and_count_a_reserved_jobs_replicas`.

**Cost and limits.** One time for each such job in the ledger.
