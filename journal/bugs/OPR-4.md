# OPR-4: `log_end` could pick a server from before a restore

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** `--recover` on that server dropped every write since the restore.

**Cause.** Terms begin again at a restore, and `log_end` had no epoch.

**Fix.** It begins with the epoch.

**Test.** `epochs::the_end_of_a_restored_log_sorts_after_that_of_the_log_before_it`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
