# CI-10: a stopped server freed its folder before its log

**Found by** a model, which looped the tests with random stalls. `a_restored_cluster_stops_the_old_one_for_good` got `Locked(log.redb)` in 3 of 81 runs.

**Cause.** A stop could cancel the end of a session after the session was forgotten, and before its log was closed. The log then stayed open for as long as anyone held the replica.
That matters only where one process starts a replica again.

**Fix.** The replica's thread ends its runtime, then closes the last log, and only then gives up the folder's lock.

**Test.** `a_server_that_is_stopped_while_it_leaves_releases_its_log` aims seven stops at that moment. It failed in two of three runs before the fix. It is a race, so it can miss the bug, but it cannot fail without it.

**Cost.** None.
