# A keeper that died as it started went unnoticed for 20 s

**Found by** a model, which compared a test's times over eight runs of CI.

**How it showed.** `logs::a_log_has_every_line_once_and_no_secret_however_often_its_keeper_is_killed` usually took 9 s, but also 29, 30 and 114 s. Its limit is 300 s.
During each wait the host had no keeper, so it started no task and copied no output.

**Cause.** The agent took the reaper's exit as the sign that a new keeper had failed. But a reaper stays for as long as it holds output that no keeper has read, so the agent waited for its whole timeout.

**Fix.** The reaper closes a pipe to the agent when its keeper ends.
The test is `failures::a_keeper_that_dies_as_it_starts_is_noticed_though_its_reaper_stays_for_unread_output`.
