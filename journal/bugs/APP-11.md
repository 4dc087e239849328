# APP-11: a first version that stumbled was never load-tested

**Found by** a model tester. c88506b has it too.

**How it showed.** It exited twice while its database came up, and then had no endpoint for good.

**Cause.** A failed version was not tested, and an untested one cannot be ready. Its early restarts also counted against the test.

**Fix.** A failed first version is tested once it passes its checks. A restart counts only if the replica has changed phase since the test began.

**Test.** `load_tests::a_first_version_that_stumbles_at_its_start_is_tested_once_it_is_up`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
