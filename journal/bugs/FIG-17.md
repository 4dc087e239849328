# FIG-17: a report dropped the 33rd target

**Found by** a model tester.

**How it showed.** It said `kept` for a promise that every request had missed.

**Cause.** A merge kept 32 tallies, and dropped the rest with no trace.

**Fix.** It keeps 1,024, and a report that has that many gives no verdict unless one is missed.

**Test.** `the_latest_of_many_targets_is_still_judged`.
It was seen to fail on the released code.

**Cost.** None.
