# RCL-8: a gRPC stream that is reset after its first message counts as good

## Found by

A model tester.

## How it showed

nginx reset one stream in five when its backend died. The client had 150 errors, which did not count as failed.

## Cause

A service's reset after a whole message ends the request as answered.

## Fix

Not tried.

## Test

`tests/known-bugs`, expected to fail.
