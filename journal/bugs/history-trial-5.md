# history-trial-5: lost seconds were left out unmarked

**Found by** the model that made [the trial of the history](../history-trial.md).

**How it showed.** `/latency` omitted a second whose files every server had lost, and `report` began after such seconds.

**Cause.** Windows were made only where there was a cell or a hole.

**Fix.** A lost second in an hour that is still kept makes a window with no coverage, and can begin a report.

**Test.** `a_file_that_is_given_up_makes_its_own_seconds_unknown_and_they_are_listed` in `core/history`.

**Cost.** The history does not know when a service began, so one that began later is unknown in those seconds too.
