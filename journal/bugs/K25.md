# K25: a slow replica was neither replaced nor shown as blocked

**Found by** the cell benchmark; a model tester wrote a case for it at c88506b.

**How it showed.** One with twice its peers' traffic turned slow, and the promise stayed `broken` with no word of why nothing moved.

**Cause.** Only the peers' present traffic counted as a rate that can hold. Every reason for staying, and a lack of room, was dropped in silence.

**Fix.** A rate that the replica itself has held counts too, and so does the proven one. A slow replica that stays blocks its job, with the reason.

**Tests.** `needs::a_slow_replica_with_more_traffic_than_its_peers_moves_or_says_why_not` and `a_replica_that_keeps_stalling_is_shown_as_blocked`, which both failed without the fix.
The tester's case passes.

**Cost.** None.

**Not done.** A replica that stalls every few seconds still does not move: an earlier change stopped that, since each such move took an empty host. It is shown as
blocked after 40 s. The case's `--fitful` form looks only for a replacement, and so still fails; a copy that also reads `why` passes. The cell benchmark was not run again, so it is not known whether this explains all of its late replacements.
