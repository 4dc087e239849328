# XL-14: the most misses were twenty times the traffic

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** After an agent's restart, `status` gave up to 10,000 misses in ten seconds of 50 requests.

**Cause.** The rate was all counted requests over the covered seconds, though uncovered seconds have counts too.

**Fix.** The rate is over the seconds that had requests.

**Test.** `a_second_that_is_counted_but_not_vouched_for_is_one_second_of_traffic`, in `crates/core/history/tests/history/lone/late.rs`.
