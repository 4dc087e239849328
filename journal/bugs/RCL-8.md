# RCL-8: a gRPC stream that is reset after its first message counts as good

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

nginx reset one stream in five when its backend died. The client had 150 errors, which did not count as failed.

## Cause

A service's reset after a whole message ends the request as answered.

## Fix

That branch is deleted, so a service's reset before the status fails the call. A stream is still counted 250 ms after its first message, and a later reset is not seen.

## Test

`http2::a_reset_soon_after_a_streams_first_message_fails_it_unless_a_status_came_first`. It was seen to fail without the fix, and the tester's script passes.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. A stream is followed to its end, and an error, a reset or a close by the service adds a failure. Test: `http2::a_reset_after_a_streams_first_message_fails_it_unless_a_status_came_first` in `crates/core/requests/tests/records/`.
