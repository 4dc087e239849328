# FIG-20: an ERROR span that came late did not fail its request

## Found by

A model tester.

## How it showed

With an export delay of 5 s, 160 of 800 replies of status 200 had an ERROR span. None counted as failed.

## Cause

Such a failure is charged to a later request, but only requests whose replies could not be read were charged.

## Fix

Any good request is charged. A failure that finds none in 5 s counts as `unread`, so the report is not `kept` on it.

## Test

`an_error_that_only_a_late_span_shows_fails_a_request_or_is_unread`, in `crates/core/requests/tests/records/join.rs`, seen to fail with the fix taken out.

## Cost

These failures show in the second in which their spans came. Holding every record until its span could have come would be exact, but would delay all of such a service's figures.
