# K12: a step ahead and back halved coverage

**Found by** earlier fault runs; a model tester traced it.

**How it showed.** After 5 s at 90 s ahead, seconds that came 40 s later had a coverage of 0.5.

**Cause.** Hosts closed the skipped seconds, and closed them again when they came. Servers also took hosts to have closed everything up to
the time that they had reached, and missed no silent one.

**Fix.** Hosts close no skipped second, as in REC-3. After a step back, servers expect the later seconds again.

**Test.** REC-3's, and `clocks::a_host_that_falls_silent_after_a_step_back_is_missed`.
It was seen to fail on the released code.

**Cost.** The requests of the wrong seconds stay under their wrong dates.
