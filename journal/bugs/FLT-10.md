# FLT-10: a late grant started on a host whose service was broken

**Found by** a model tester, at c88506b.

**How it showed.** A grant was 12 s on its way, and started at once, 12 s into a neighbour's breach.

**Cause.** The host objected only to a breach of 2 to 6 windows, and took a longer one to be known to the planner.

**Fix.** It objects to a breach of any age. So that nothing stays down for that, it does not hold back a task that takes over the room of one that ran there, or the
ones that the planner lets in beside a breach ([APP-13](APP-13.md)).

**Tests.** The controller's `a_breach_of_any_age_is_an_objection_to_new_work` and the lifecycle's `room::a_breach_bars_a_newcomer_but_not_its_own_job_a_dependency_or_an_heir`, which both failed without the fix.
The tester's case passes.

**Cost.** A declined task waits for the breach to end, if no other host has room.
