# BOP-2: `volume abandon` set off the deletion of a move's source

**Found by** a model tester, on 273a428.

**How it showed.** `volume remove --unused` waited for a move whose copy was missing. `volume abandon` then had the source deleted.

**Cause.** The source was spared only while the replica's home named it, and abandoning that home did not take the removal back.

**Fix.** [Verified copies](../verified-copies.md) had already fixed it. A move that ends in any way but a verified start makes its source a spare.

**Test.** `unused_never_takes_the_source_of_a_move_that_was_not_verified`, in the planner's `volume_orders.rs`.
