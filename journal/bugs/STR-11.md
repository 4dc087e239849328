# STR-11: watchers got an empty list while a replica served

**Found by** a model tester.

**How it showed.** One replica's agent was paused, and the other replica exited. Watchers got an empty list for 30 to 70 ms, in 8 rounds of 8.

**Cause.** The silent replica had been withdrawn on a ledger in which the other still served, and that verdict was joined to the next ledger.

**Fix.** Each answer is worked out from one ledger. See [readiness](../readiness.md).

**Test.** `returns::a_watcher_gets_no_empty_list_when_the_only_heard_replica_exits`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left. A silent host that still serves cannot be told from a dead one. A job's last replica is unlisted once its host is marked lost.
