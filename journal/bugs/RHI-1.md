# RHI-1: a rebooted host's dead replica was listed for a moment

**Found by** a model tester, in the fix of [CHK-6](CHK-6.md).

**How it showed.** Followers listed the dead replica for 10 to 80 ms after the host's hello committed. A server that did not hear the host listed it until the hello got through.

**Cause.** Any report of the new agent ended the host's absence, though a task that is being launched has no status. And a peer said only that it heard the host, not which agent.

**Fix.** The ledger notes which start of an agent last spoke of each replica. After an absence, a replica is listed only once that is the present one. Peers name the start that they hear.

**Tests.** `silence::a_returning_host_has_each_replica_listed_once_its_new_agent_has_spoken_of_it` and the tracker's `a_replica_that_does_not_hear_a_host_learns_from_a_peer_which_agent_it_has`.
They use new calls, so they were not run on the old code. The tester's script was: it failed there, and passed 8 of 8 reboots with the fix. Its job was given a volume, since a busy machine moved the replica between rounds.

**Cost.** A field for each replica in the ledger, and one in the servers' answers to each other.

**What failed.** A first try let only a report end the absence. The dead replica was still listed in 5 of 6 reboots.
It also caused RHI-5: an agent that registers again after a dead start's late hello has nothing to report, and after its next silence its endpoints never returned.
That is why the ledger notes the start and not the registration. `silence::a_host_that_returns_with_a_new_agent_is_listed_only_once_the_ledger_knows_its_tasks` covers it.

**State.** Fixed, judged by reading. The first two tests above have gone. `a_lost_host_that_reboots_has_its_dead_replica_listed_at_no_step_of_its_return` covers the case.
