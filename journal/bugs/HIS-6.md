# HIS-6: a clock that was days ahead erased the hour before

**Found by** a model tester. The released program has it too.

**How it showed.** The only server was three days ahead, and then right. 200 failed requests were gone, and a missed promise read `kept`.

**Cause.** The true minutes were deleted for their date. Time then returned to their hour, which was added up anew without them.

**Fix.** The newest 62 minutes stay whatever their date. If more have been recorded, that hour is over.

**Test.** `clocks::a_clock_that_was_days_ahead_erases_nothing_of_the_hour_in_which_it_leapt`. It was seen to fail without the fix. The
tester's script passes.

**Cost.** None.

**The remainder.** Such a clock still cost the older minutes and seconds. Those now age only while the history is recorded, so neither a leap nor an outage counts.
The test is `clocks::a_clock_that_was_days_ahead_erases_no_older_minute_or_second`. Two tests had let weeks pass by leaps, and now check expiry by running for two days, and by size.

**What went wrong on the way.** Keeping two days' worth of minutes by number would have outlasted their hours in a history with many gaps.
