# HNG-1: steps of the servers' clocks held up every deploy

**Found by** a model-written checker, as a lead. It was never released.

**How it showed.** Every 14 s the servers' clocks went 20 s ahead and back. A deploy that takes 7 s was still in progress after 100 s.

**Cause.** The ledger took any jump of the wall clock between two entries for a time without a leader, after which ready replicas stay for up to 20 s. Each step began that wait again.

**Fix.** Only the first entry of a term can end an outage. The ledger knows it by the gap in the log's indexes that the term's blank entry leaves. No other rule of deploys or replacements reads a wall clock.

**Test.** `turns::steps_of_the_clocks_under_one_leader_do_not_hold_up_a_rollout`, seen to fail without the fix. The test of a real outage now leaves that gap too.

**Left.** A step ahead during an election or a change of members still costs one such wait, since only the wall clock can tell how long all servers were down.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
