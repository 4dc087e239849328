# RFI-1: a hung route vanished if its path fitted an excluded template

**Found by** a model that retested the fix of [CON-4](CON-4.md) and [CON-11](CON-11.md), which caused it.

**How it showed.** With `exclude = ["GET /jobs/<int:id>"]`, `/jobs/search` hung from the task's start. 50 of 500 requests failed, and Tailbound had 0 of 450.

**Cause.** A request of a kind that had never had a span was left out like the others that fit its route, and any blank fitted any word.

**Fix.** A blank for an integer needs a digit, so these requests count as failed. Under a blank with no type the port cannot tell the two routes apart, so a failed request that only this guess
would leave out is unknown. So is one that fits an included route which has had no span yet.

**Tests.** `routes::a_hung_request_that_only_resembles_an_excluded_route_is_not_dropped` and `routes::a_hung_request_of_an_included_route_that_has_had_no_span_is_unknown`, seen to fail without the fix.
The tester's script now has 50 of 500.

**Cost.** A request of the excluded route itself is unknown if it has a new name, fails and has no span in time. Many such make the promise `unmeasured`.

**Again.** Once [one source](../one-source-for-requests.md) counted requests, the port applied the filter by the path alone, and `/jobs/:id` hid `/jobs/search` again. The fix of [UNL-4](UNL-4.md) ends that, and its test replaces those above.
