# REC-3: an agent with a fast clock closed no windows

**Found by** a model tester.

**How it showed.** With its clock 45 s ahead, a new agent sent nothing for 45 s, and those seconds kept a coverage of 0.

**Cause.** Its first open second came from its own clock, and moved back only for a step of over 60 s.

**Fix.** The reporter compares fleet time with the time that has passed. After a step of over 2 s it goes on from the new second, and
vouches for nothing in the first two.

**Test.** `after_a_step_of_fleet_time_it_closes_the_seconds_that_it_lives_and_no_others`.
It was seen to fail on the released code.

**Cost.** A step costs about four seconds of coverage.
