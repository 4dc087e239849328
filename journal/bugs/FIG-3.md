# FIG-3: a reply that hung after 32 kB counted as good

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, at c88506b.

**How it showed.** 900 of 900 requests timed out, and Tailbound had 900 good.

**Cause.** Every wait after 32 kB was put down to the reader.

**Fix.** A wait is the reader's only if it has shut its window or stopped acknowledging. A client's close that acknowledges everything shows that the service had stopped, and so do 2 s without a probe or a retransmission. A reply that has stopped fails at 10 s, where it was only late. After a slow reader has set the pace, the service's own pauses still count ([RFG-3](RFG-3.md)).

**Tests.** In the requests crate: `clocks::a_large_reply_that_hangs_fails_unless_its_client_stopped_reading`, `clocks::a_services_long_pause_counts_even_after_its_client_has_been_slow`, `clocks::the_wait_before_the_last_of_a_window_is_filled_is_the_readers`. Seen to fail without the fix. The tester's case now gives: 900 of 900 failed.

**Cost and limits.** A reset within 2 s shows neither side's fault, and is unknown. A reply that waits for its reader after half a second is counted then, so a later hang goes unseen.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed, with its limit. A reply that waits for its reader is counted at its end, or once the reader has taken nothing for 10 s, so a later hang fails it. Test: `clocks::a_services_long_pause_counts_even_after_its_client_has_been_slow` in `crates/core/requests/tests/records/`.
