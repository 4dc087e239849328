# watch-3: requests that clients abandoned before the target were not counted

**Found by** a model that read the code.

**How it showed.** 400 of 1,600 requests hung, and their clients left after 0.3 s of a 0.5 s target. The promise was `holding` and `kept`, 100% good.

**Cause.** The port ended such a request as `Left`, which counted for nothing. Only `watch` read a separate count of them. Proxies dropped them too, and called a request good for a looser target that had not passed.

**Fix.** See [the essay](../abandoned-requests.md).

**Test.** `hedges::every_request_that_begins_ends_in_one_count`, `meter::a_request_whose_client_left_in_time_is_unknown_and_does_not_count_by_its_span`, the router's `a_request_that_its_caller_leaves_is_never_good_and_is_unknown_at_the_proxy_or_at_its_host`, and the planner's `a_promise_does_not_hold_while_its_callers_leave_more_requests_than_may_miss`.
