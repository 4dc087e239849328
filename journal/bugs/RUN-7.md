# RUN-7: a drain stopped a second replica while the first was still starting

**Found by** a model tester, at c88506b.

**How it showed.** With a start of over 60 s, a stop-first group of three fell to one.

**Cause.** Outside a rollout, a replica that was down stopped counting after 60 s.

**Fix.** That limit is gone. A replacement that fails is named as the drain's blocker.

**Tests.** `turns::a_drain_takes_one_replica_at_a_time_however_long_a_start_takes`, seen to fail without the fix.

**Cost and limits.** A drain of a stop-first job waits for as long as another of its replicas is down.
