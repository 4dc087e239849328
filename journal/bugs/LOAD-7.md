# LOAD-7: a copy undid the correction for a task that ended in an outage

**Found by** a model tester, in the fix of [K16](K16.md).

**How it showed.** Three servers were stopped a second apart for 70 s. The one that copied a peer kept a low coverage for good, with every request counted.

**Cause.** What each host ran before the outage was only in the memory of the server that noted it. After a copy it did not match the peer's gap, which began a second later.

**Fix.** It is part of the history, so it is copied and written with its gap. That also mends K16's limit of a second restart.

**Test.** `a_task_that_ended_in_a_long_outage_is_not_missed_after_a_copy_or_another_restart`.

**Cost.** After an outage, each checkpoint's header holds one more list of the hosts' jobs.

**The remainder.** Only the last gap had such a list. Each has one now, cut down at the next gap to the hosts that still owe its seconds.
The test is `owing::a_task_that_a_host_began_in_an_outage_is_missed_in_all_of_it_even_after_another_outage`.
