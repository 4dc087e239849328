# RFG-6: a late span made a request count although its client had left in time

## Found by

A model tester, while retesting the figures.

## How it showed

One client in ten left within the target, its handler ran on, and spans were exported every 5 s. Tailbound had 11 late requests and a coverage of about 0.7, and the report said `missed`.

## Cause

Such an exchange counts for nothing and is forgotten after 600 ms. Its span then found no exchange, and counted by itself.

## Fix

Exchanges that do not count are remembered for a minute. One span that began during such an exchange, lasted to its end and has its path is taken for its own.

## Test

`a_request_whose_client_left_in_time_does_not_count_by_a_late_span` in `crates/core/requests/tests/records/join.rs`, seen to fail with the fix taken out.

## Cost

Up to 4,096 exchanges are kept for each task, and a span with no exchange is tried against 48 at most.

## State

Fixed, judged by reading. Since [one source](../one-source-for-requests.md) counts requests, the test is `a_request_whose_client_left_in_time_does_not_count_by_its_span`.
