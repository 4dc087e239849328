# CLI-10: an idle service raised `PromiseUnmeasured`

**Found by** a model tester, at c88506b.

**How it showed.** The shipped alert fired after 30 minutes without requests.

**Cause.** An idle promise is `unmeasured`, and no metric told the two apart.

**Fix.** `promise_idle` does, and the rule leaves such promises out.

**Test.** `reports::metrics_tell_an_idle_promise_and_count_a_reserved_jobs_replicas` on a real server, and the service `asleep` in `alerts.test.yml`.

**Cost and limits.** Users must load the new rules.
