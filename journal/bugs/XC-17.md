# XC-17: an earlier `apply` undid a later `scale`

**Found by** a model tester, in 0.6.0.

**How it showed.** The waiting version started with its file's count.

**Cause.** A `scale` did not reach it.

**Fix.** A `scale` sets the count of both the running and the waiting version. Refusing it would have left a service unable to grow during a long migration. See [the essay](../versions-and-runs.md).

**Test.** `migrations::the_old_version_is_tended_while_the_new_waits_and_a_new_leader_starts_that`.

**Cost.** The waiting version takes a new number.
