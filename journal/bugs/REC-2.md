# REC-2: a fast clock stopped every schedule

**Found by** a model tester.

**How it showed.** A leader that was a day ahead for 5 s ran a nightly job early, and a minutely job not at all for a day.

**Cause.** Entries bore the leader's own clock, and a last run in the future was never doubted.

**Fix.** Entries bear fleet time, and no run starts until the leader has heard a host. If the last run is over a minute ahead, the next is
the schedule's first time since a minute ago, and that run mends the date.

**Test.** `schedules_go_on_at_their_times_after_a_clock_was_ahead`.
With the rule for a misdated run taken out, it failed: 0 of 4 runs started.

**Cost.** If most clocks are ahead, one run still starts early.

**What went wrong on the way.** A review proposed a new kind of log entry that resets the date. Under a slow clock it would have set the
date back and started a run out of turn.
