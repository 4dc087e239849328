# CON-4: with `spans.include`, hung requests of the promised route vanished

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** 60 of 600 requests hung until their clients left. Tailbound had 0 of 540, `holding` and `kept`.

**Cause.** A request with no span is treated like earlier ones of its kind, and a kind was its path without the parts that have a digit. So under `GET /users/<name>` each name was a new kind, and was dropped.
And `/api/v1/orders`, which was left out, voted out `/api/v2/orders`, which was included.

**Fix.** A request of a new kind is treated like those that fit the same route in the filter. Requests that the filter tells apart are of two kinds.
Matching routes at the port outright was rejected: `/users/me` may be another route, and an `exclude` would then hide it. Here it keeps the verdict of its own spans.

**Tests.** The first two in `requests/tests/records/routes.rs`, seen to fail without the fix. The tester's script now has 60 of 600 in both modes.

**Cost.** Each request is held against the filter's patterns once more.

## Spans that no path resembles

With `include = ["show-user"]`, a hung request of a kind that had never had a span was still dropped. A model's script had 10 of 100 hang, and Tailbound had 0 of 90 at a coverage of 1.

**Fix.** Once `include` has named the span of a request whose path resembles none of its patterns, paths are no guide. A failed request of a new kind with no span is then unknown.
Doing so under every `include` was rejected: a service that includes by path and sends no spans would be `unmeasured` for failures that it had left out.

**Test.** `a_hung_request_of_a_new_kind_is_unknown_if_included_spans_resemble_no_path`, seen to fail without the fix. That script now has 10 unknown.

**Cost.** At such a job, failed requests of a kind that is never traced lower the coverage until their path is excluded.

**Left.** Where operations share a path, as in GraphQL, a hung request is treated like most others there, so an included one can be dropped. `tests/known-bugs` shows that.
So is one that hangs before the agent has seen any included span.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. The port applies the filter by path or route alone, so a hung request is judged like any other. Spans that the filter counts and the port does not are unknown, and `status` names the pattern. Test: `meter::spans_of_requests_that_the_port_does_not_count_are_unknown_and_can_trigger_the_floor` in `crates/core/requests/tests/records/`.
