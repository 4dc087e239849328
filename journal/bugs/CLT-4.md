# CLT-4: a gRPC stream that failed after two messages counted as good

## Found by

A model tester.

## How it showed

1,000 of 1,000 calls failed within 3 ms, and the promise was `kept`.

## Cause

The second message ended the request, so its status found nothing to mark.

## Fix

The second message only stops the clock. The request waits 250 ms from its first message for an error, as one with a single message did. A later error is still not seen: a lasting stream has been counted by then.

## Test

`http2::an_error_after_a_streams_first_message_fails_it_however_many_came_between`. It was seen to fail without the fix, and the tester's script passes. In `grpc_calls_are_told_apart_and_a_stream_is_answered_by_its_first_message` two expected outcomes changed places, since the stream is now counted later.

## Later

[RCL-8](RCL-8.md) closed what this left: a later error adds a failure.
