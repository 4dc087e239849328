# LOAD-6: a join of two histories lost batch work

**Found by** a model tester, in the fix of [HIS-3](HIS-3.md). It was never released.

**How it showed.** Batch tasks finished on both sides of a split, whose hosts then stayed away for 11 minutes. After their return, reports lacked one side's tasks.

**Cause.** A join asks whether both sides have deltas of one job, and took the jobs from the hosts' rosters. No roster lists the cell of all batch work.

**Fix.** A server notes each agent's last delta that came with batch attempts.

**Test.** `splits::batch_work_of_both_sides_is_counted_when_their_hosts_return_after_a_join`.

**Cost.** The history's header grows at its end, by a number for each agent. Earlier headers read as if that were empty. A merged bundle does not say whose
attempts it has, so all its hosts are noted, and a join may claim less than it could.

**Not chosen.** Comparing the two sides' cells needs no new field, but two sides that each finished six idle tasks look the same.
