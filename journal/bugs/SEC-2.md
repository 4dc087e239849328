# SEC-2: the advice for undoing a restore left a cluster that no host obeyed

**Found by** a model tester, on the fix for [LED-2](LED-2.md), which gave that advice.

**How it showed.** Old servers that had stood aside said to empty the restored one and restart. They then served, but hosts that had met the restore ignored them.

**Cause.** Hosts keep to the latest epoch that they have met, and the advice went back to an earlier one. Its test had no hosts.

**Fix.** The servers advise a recovery on one of the old ones, which begins a later epoch.

**Test.** `epochs::the_old_servers_advice_for_undoing_a_restore_takes_back_a_host_that_has_met_it` reads the advice and follows it. The tester's script is right once it takes the new steps.

**Cost.** The other servers have to join again.
