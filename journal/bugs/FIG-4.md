# FIG-4: a large Redis pipeline counted as failures

**Found by** a model tester, at c88506b.

**How it showed.** Of 300,000 good answers, 220,177 were errors.

**Cause.** A connection kept 16,384 requests, and failed the oldest to make room.

**Fix.** That limit is gone. The task's budget of bytes ([FIG-13](FIG-13.md)) bounds the queue, and what does not fit is unknown. A reply that nothing waits for is counted as unknown too.

**Tests.** In the requests crate: `unknown::a_pipeline_of_any_usual_length_is_counted_and_its_memory_given_back`, `unknown::a_reply_that_nothing_waits_for_had_a_request`. Seen to fail without the fix. The tester's case now gives: 300,000 counted, with no error.

**Cost and limits.** None in format. Longer pipelines than the budget holds are unknown, and their number is estimated.
