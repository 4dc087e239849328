# UPG-4: a drain during the deploy of a fixed port left both unfinished

**Found by** a model tester, at c88506b.

**How it showed.** The new replica waited for a host with the port free, and the old one that had it waited for a successor.

**Cause.** A new replica on a draining host did not count as a successor.

**Fix.** It stands in until it has one of its own. Once it is proven the old replica goes, which frees the port. Letting the replacement follow the old replica would not do, since that one's room already has an heir.

**Tests.** `turns::a_drain_during_the_deploy_of_a_fixed_port_lets_both_end`, seen to fail without the fix.

**Cost and limits.** None.
