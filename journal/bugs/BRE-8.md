# BRE-8: a cut-off host deleted its oldest counts after 65 starts of its agent

**Found by** a model tester.

**How it showed.** After a partition with 66 crashes of the agent, none of 120 requests from before the first crash was counted.

**Cause.** Each start leaves one file. The agent took the newest 64, however small, and deleted the rest.

**Fix.** Only their size and age limit them. A write or sync of such a file that fails was tried again in silence, and is now also logged, once for each run of failures.

**Tests.** `the_seconds_of_every_start_in_a_long_crash_loop_are_inherited` and `a_write_that_fails_is_noted_and_made_again`.

**Cost.** Each delta names every start that is still being resent, in about 20 bytes each. So the files of a crash loop grow with each start, and by estimate reach the size limit after one or two thousand.
