# XPL-3: the waits of separate outages added up

**Found by** a model tester, in 0.4.0.

**How it showed.** After four outages of 6 s, each further one held a deploy for 20 s.

**Cause.** An outage during a wait carried over that whole wait, including the part that had passed.

**Fix.** From cluster version 2, only the rest of the wait is carried over.

**Tests.** `turns::time_that_was_waited_between_outages_is_not_waited_again_from_cluster_version_2`.

**Cost and limits.** The old rule holds until every server has been upgraded.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left. `status` does not say that a deploy is waiting after an outage of the servers.
