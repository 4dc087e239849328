# PRO-12: `capacity` counted on hosts that could not help

**Found by** a model tester, at c88506b.

**How it showed.** With two of three replicas on one host, after a loss, it counted on two to serve. Its advice on replicas assumed hosts that `require` ruled out.

**Cause.** Tasks on lost hosts were counted, and the spread was then taken to be even. The advice divided by every host ever known.

**Fix.** Each place counts once, on a present host, and an empty place as lost. Advice counts open hosts with the labels, that have a replica or room for one.

**Tests.** `needs::capacity_counts_on_no_lost_host_and_none_that_the_job_rules_out`, which failed without the fix.
The tester's case passes.

**Cost.** Replicas that a lost host has crowded together are sized for the loss of that host too, so they reserve more.
