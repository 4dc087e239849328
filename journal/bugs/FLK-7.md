# FLK-7: a test took rejected spans for acknowledged ones

**Found by** a model, which ran the tests again and again on busy CPUs.

**How it showed.** `spans::an_export_outlives_a_crash_of_its_agent_while_the_collector_is_away` failed once: the export never reached the collector.

**Cause.** Probably the test. Spans that are not on the disk within 100 ms get a 200 that reports them as rejected, and the test looked only at the status before it killed the agent.
The agent's log fits this, but the answer was not kept, so it is not proven.

**Fix.** The test sends the export again until none of it is reported as rejected.

**Also seen, and not traced.** `watching::last_answers_resets_and_refusals_count_through_a_crash_and_its_back_off` once counted fewer than its 40 requests.

**State.** The second failure is [FLK-7b](FLK-7b.md). [CI-8](CI-8.md) found and fixed a fault of the product behind the first.
