# K12: a step ahead and back halved coverage

**Found by** earlier fault runs; a model tester traced it.

**How it showed.** After 5 s at 90 s ahead, seconds that came 40 s later had a coverage of 0.5.

**Cause.** Hosts closed the skipped seconds, and closed them again when they came. Servers also took hosts to have closed everything up to
the time that they had reached, and missed no silent one.

**Fix.** Hosts close no skipped second, as in REC-3. After a step back, servers expect the later seconds again.

**Test.** REC-3's, and `clocks::a_host_that_falls_silent_after_a_step_back_is_missed`.
It was seen to fail on the released code.

**Cost.** The requests of the wrong seconds stay under their wrong dates.

**A second cause,** found by the promise checker. A leap of under 50 s is settled second by second, and charges every host for the seconds that it skipped.
A host that was late with those seconds after the step back was charged again, and paid once. Whole counts kept a coverage of 0.67 for good.
A second is now charged only for the tasks that it does not already owe.
`clocks::a_host_that_is_late_with_seconds_that_a_short_leap_had_skipped_owes_them_once` was seen to fail without that.

**A third cause** (CK-5), also found by the promise checker. After a step back, a server forgot which hosts had closed the last three seconds before it, which were not settled yet.
When time leapt forward again it charged every host for them, and whole counts kept a coverage of 0.5. A server now settles those seconds before it steps back.
`clocks::the_seconds_just_before_a_step_back_stay_covered_when_time_leaps_forward_again` was seen to fail without that.
