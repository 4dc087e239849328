# CON-4: with `spans.include`, hung requests of the promised route vanished

**Found by** a model tester.

**How it showed.** 60 of 600 requests hung until their clients left. Tailbound had 0 of 540, `holding` and `kept`.

**Cause.** A request with no span is treated like earlier ones of its kind, and a kind was its path without the parts that have a digit. So under `GET /users/<name>` each name was a new kind, and was dropped.
And `/api/v1/orders`, which was left out, voted out `/api/v2/orders`, which was included.

**Fix.** A request of a new kind is treated like those that fit the same route in the filter. Requests that the filter tells apart are of two kinds.
Matching routes at the port outright was rejected: `/users/me` may be another route, and an `exclude` would then hide it. Here it keeps the verdict of its own spans.

**Tests.** The first two in `requests/tests/records/routes.rs`, seen to fail without the fix. The tester's script now has 60 of 600 in both modes.

**Cost.** Each request is held against the filter's patterns once more.

**Left.** If `include` names spans in a way that no path resembles, a hung request of a kind that has never had a span is still dropped.
