# FPR-1: a version that hung passed if its agent was restarted

**Found by** a model tester.

**How it showed.** A new version with only a `live` check hung after 4 s, and its agent was killed just then. `apply --wait` exited with 0, and no rollback came in 80 s.

**Cause.** The new agent did not know that the check had passed, and ignored its failures for the 30 s of a start-up. All that time counted toward the 10 s that a replica must last. The second restart then came too late for a rollback.

**Fix.** The agent's record of a task says whether its launch has passed the check. From then on, the time since the first unanswered probe counts as unwatched, as it does for a `ready` check, and is no part of a useful life. After an agent's restart, that goes for the whole life until a probe passes.
The same case now exits with 4 and is rolled back, also if the agent stays down for 8 s. A good version still passes.

**Tests.** `a_new_agent_excuses_a_live_check_only_if_it_never_passed_in_this_launch` and `the_time_for_which_a_replica_may_have_hung_is_no_life`, both seen to fail without the fix.

**Cost and limits.** One more field in the record, which older agents skip, and one more write for each launch with a `live` check. A program that hangs before its check first passes still gets the grace.
By reading, if a check is so slow that two restarts take over a minute, no rollback comes, and `--wait` times out.

**Rejected.** Leaving the hang out of the count of late crashes too. The ledger times a life up to the failed check, so such a version would count neither as short-lived nor as crashing.
