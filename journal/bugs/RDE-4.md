# RDE-4: a pair with a standby cannot be scaled to its standby

**Found by** a model tester, on the fix for [CON-2](CON-2.md), which caused it.

**How it showed.** Two replicas shared a lock, and only its holder, the second, was ready. After `scale web 1` both ran on, and the job was `failed` with no word of why.

**Cause.** The holder is kept until the first replica is ready, which waits for the holder to end.

**Partly fixed.** The failure now names the replica that was kept, and the way out: a drain of its host. A deadline was weighed. A standby and a sick replica both run and fail their check, so it would
bring back CON-2's outage a minute later. Here the service stays up.

**Also weighed.** Only stopping the holder can tell a standby from a sick replica, and that is the outage. Sparing no replica for one that was never ready would pass the script, but miss the usual case:
the first was active, crashed, and came back as the standby. Keeping the holder for good would leave a job of one replica without index 0, or its volumes.

**Test.** `turns::a_scale_down_that_waits_for_a_standby_says_how_to_end_the_active_replica`. `tests/known-bugs` has what is left.
