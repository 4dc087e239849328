# REC5-1: a short outage cut short the wait after a long one

**Found by** a model tester, who tried to break the fix of [END-4](END-4.md).

**How it showed.** After 40 s without a majority and then 5.5 s more, a deploy stopped its first replica after 11 s, and not 20. No request was lost in those runs.

**Cause.** The ledger kept only the latest outage.

**Fix.** An outage that begins during the wait after another adds to it, up to the same 20 s.

**Test.** `turns::a_short_outage_after_a_long_one_does_not_cut_the_wait_short`, seen to fail without the fix.
