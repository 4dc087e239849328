# WEB-2: "Failed 0%" for answers that could not be read

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

A service under TLS answered every request with 500, and its page said that 0% had failed.

## Cause

The tile ignored `unread`. So did the chart's legend and the list of breaches.

## Fix

They say "unknown", "at least" or "none seen". A service with no promise no longer shows a share of late requests, since it has no target.

## Test

`failures_that_cannot_be_seen_are_unknown_and_a_silent_host_holds_no_page_up` in `peers/dashboard/truth.rs`.
