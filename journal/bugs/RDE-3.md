# RDE-3: a scale down kept a replica on a dead host, and stopped the only live one

**Found by** a model tester, on the fix for [CON-2](CON-2.md).

**How it showed.** Two of three hosts had just died. After `scale web 1` nothing served for 22 s.

**Cause.** A replica stood in for a place if it was last known to be ready, heard or not.

**Fix.** Only one whose host is heard does.

**Test.** `turns::a_scale_down_counts_on_no_replica_whose_host_is_silent`. The tester's case fails without the fix, and passes with it.

**Cost.** None.
