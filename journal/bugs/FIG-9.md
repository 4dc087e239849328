# FIG-9: PostgreSQL's work before a Sync took no time

**Found by** a model tester, at c88506b.

**How it showed.** 120 of 120 queries took 300 ms, and the longest that Tailbound had was 0.4 ms.

**Cause.** Flush was ignored, and the Sync started the clock again.

**Fix.** After a Flush the clock runs until every message so far has been answered, or one has failed.

**Tests.** In the requests crate: `clocks::the_wait_for_what_postgres_is_asked_to_flush_counts`. Seen to fail without the fix. The tester's case now gives: 120 of 120 late in both modes.

**Cost and limits.** A cursor that is read with many Flushes before one Sync is one request, with the sum of its waits.
