# REC-7: a pause of the agent used up a task's `stop_timeout`

**Found by** a model tester, at c88506b.

**How it showed.** The agent was paused for 13 s during the drain delay. The replica then got SIGKILL 1 s after SIGTERM, in the middle of saving.

**Cause.** The deadline was fixed as the stop began, from the time at which SIGTERM was due.

**Fix.** The time runs from the signal, as in [HOST-18](HOST-18.md). Before it kills, the agent looks at the main process itself: if that has ended
untold, those that it left are asked first.

**Tests.** `the_time_to_stop_runs_from_the_signal_however_late_that_is` and `what_a_shell_left_behind_during_a_pause_is_asked_before_it_is_killed`,
which both failed with an early SIGKILL when their rules were taken out. The tester's case showed the bug at c88506b, and passes.

**Cost.** None.
