# LOAD-3: a dead neighbour hid a dead host behind a dead relay

**Found by** a model tester, in the fix for [CLI-18](CLI-18.md).

**How it showed.** The host stayed listed if another host of its relay had died in the 10 minutes before.

**Cause.** The dead one counted as a neighbour that would have moved to another relay.

**Fix.** Only hosts that were alive with it count.

**Test.** `a_neighbour_that_died_earlier_does_not_hide_a_dead_host`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
