# PRO-15: a blip during a rollout stopped every old replica

**Found by** a model tester, at c88506b.

**How it showed.** The old replicas failed their check for 5 s while a bad version rolled out. All were stopped, and the service was down until the deadline.

**Cause.** Any outgoing replica that was not ready at one instant was stopped.

**Fix.** The ledger remembers whether a replica has served. One that has goes only for a proven successor or in a turn. There are two exceptions: an unready replica of a failed version, and a stop-first one that was down before the change and has been for 30 s. Without the second, a group that has lost its quorum could never be mended.

**Tests.** `turns::a_blip_during_a_rollout_stops_no_old_replica`, seen to fail without the fix.

**Cost and limits.** Stop-first replicas that went down less than 30 s ago are replaced one at a time.
