# CON-11: a route that was excluded by its template kept the promise `broken`

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** With `exclude = ["GET /users/<name>"]`, the figures had none late of 1,000, while the state was `broken` and batch work was throttled.

**Cause.** As in [CON-4](CON-4.md), each name was a new kind. So the controller was told of each such request as overdue, before its span could leave it out.

**Fix.** That of CON-4.

**Test.** `routes::a_wait_of_an_excluded_route_is_no_news_whatever_its_name`, seen to fail without the fix. The tester's script now reads `holding`.

**Left.** The route's requests are news until the first of them has had its span.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. A route matches at the port, from the first request. Test: `a_route_matches_the_paths_that_fill_its_blanks` in `crates/core/requests/src/filter.rs`.
