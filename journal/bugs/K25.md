# K25: a slow replica was neither replaced nor shown as blocked

**Found by** the cell benchmark; a model tester wrote a case for it at c88506b.

**How it showed.** One with twice its peers' traffic turned slow, and the promise stayed `broken` with no word of why nothing moved.

**Cause.** Only the peers' present traffic counted as a rate that can hold. Every reason for staying, and a lack of room, was dropped in silence.

**Fix.** A rate that the replica itself has held counts too, and so does the proven one. A slow replica that stays blocks its job, with the reason.

**Tests.** `needs::a_slow_replica_with_more_traffic_than_its_peers_moves_or_says_why_not` and `a_replica_that_keeps_stalling_is_shown_as_blocked`, which both failed without the fix.
The tester's case passes.

**Stalls that come and go** were first only shown as blocked, since each such move had taken an empty host. A model's script then showed that with a stall in every sixth second the promise was broken and not even blocked:
four good windows ended the count. Now any breach that four or more stalls keep up is shown after 40 s, and its replica moves after 60 s. It does so only if it once held on that host, no batch job is suspected, and the job has not moved
for 5 minutes. So a program that brings its stalls along moves once. A first try counted only windows in breach, and failed on real processes, where five good windows turn a breach into a risk. `a_replica_that_has_begun_to_stall_moves_in_the_end_and_one_that_always_did_stays` was seen to fail without this, and the tester's `--fitful` form passes.

**Cost.** Such a move can take an empty host. The cell benchmark was not run again, so it is not known whether this explains all of its late replacements.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
