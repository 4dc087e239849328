# SPEC-13: one stray that would not die stopped all assignments

**Found by** a model's review of c88506b, by reading.

**How it showed.** In the test below, a host whose task had lost its record and could not be killed was still heard 90 s later, and its replica was not replaced.

**Cause.** While a stray lives the supervisor takes no assignment, since the stray could be that very task. Its loop still turned, which was all that the watchdog of
[HOST-19](HOST-19.md) asked.

**Fix.** Such turns do not count, so the host falls silent after 30 to 35 s, until the stray has gone.

**Test.** `stalls::a_host_with_a_stray_that_will_not_die_loses_its_replica_to_another`, which holds the process at its exit with `ptrace`. It fails on the earlier program.

**Cost.** That host's healthy tasks are replaced too, or withdrawn if they have volumes.
