# CHK-4: a slow starter was published before it was timed

## Found by

A model tester.

## How it showed

A service that listened 12 s after its start lost its first 0.3 to 0.7 s of requests. A gRPC channel opened then could not be read, and a sound version was rolled back.

## Cause

A task's ports were watched for 10 s, and then only once a listing of sockets, taken each second, had found its listener.

## Fix

The rule is gone: ports are watched for as long as the task lasts. [K7](K7.md) keeps other programs' connections out.

## Test

`a_slow_starters_first_requests_count`, in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before the fix.

## Cost

A host whose committed tasks listen on nothing now keeps a tap too: 8 MiB, and a filter that every packet passes.
