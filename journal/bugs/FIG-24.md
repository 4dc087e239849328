# FIG-24: coverage was near 1 for requests that nobody could count

## Found by

A model tester.

## How it showed

With no right to read packets, 800 failed requests of a service with no spans were 0 requests at a coverage of 0.9. Nothing named the cause.

## Cause

A task that looks idle and sends no spans was taken to have no requests.

## Fix

A task that listens on a port which may not be read is not vouched for until it has sent a span, and a note says why. Its first span covers the two minutes before it,
so a traced service that waits for its first client loses nothing. It is a note and not a doubt, since a blind doubt would bar its host and fail deploys of idle services.

Requests that the parsers call unknown now lower the coverage of their second by their share, unless a span shows them. They count as `unread`, so a report is not `kept` on more
than the error budget. Beyond that budget over about 15 s the promise is `unmeasured`. That doubt is not blind: admission, sizing and deploys go by the requests that were seen.

## Test

Seen to fail with the fix taken out:

- `silence_at_ports_that_nobody_watches_is_covered_only_once_a_span_has_come` and `unknown_requests_lower_the_coverage_of_their_second_and_may_have_missed`, in `crates/core/coverage/src/deltas.rs`
- `unknown_requests_are_doubted_beyond_the_error_budget_unless_spans_show_them`, in `crates/core/requests/tests/records/join.rs`

## Cost

A new doubt and a new note on the wire. `unread` may now exceed `count`.

## State

Fixed, judged by reading. The last test is now `unknown_requests_are_doubted_once_they_could_use_up_the_error_budget`.
