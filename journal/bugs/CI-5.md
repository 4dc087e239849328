# CI-5 and CI-9: a tap that opened late claimed full coverage

**Found by** a model, which delayed the tap's opening.

**How it showed.** With a delay of 4 s, 40 of a new task's 80 requests went uncounted at full coverage. With 200 ms, so did some of a task that a restarted agent had adopted.

**Cause.** A launch waits only 2 s for the tap, and an adopted task was taken to be tapped after 100 ms. Nothing marked the time from then to the opening as unseen.

**Fix.** `State::note_untapped` marks it, at each tick without a tap and as the tap opens.

**Test.** `a_task_that_runs_before_the_tap_opens_is_not_taken_to_be_seen`. It covers the ticks, and opens no tap.

**Cost.** Those seconds have no coverage.

**Left.** The guard takes a task that is adopted within 1.5 s of its start for a new one, with no requests so far.

**Later.** [RCT-3](RCT-3.md) closed what this left.
