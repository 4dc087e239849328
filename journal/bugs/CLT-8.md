# CLT-8: a hang after a short stall vanished

## Found by

A model tester.

## How it showed

1,100 requests timed out, and `report` said "kept where measured". The floor was lifted 4 s into the hang.

## Cause

[CLT-7](CLT-7.md)'s: the first stall muted the path, and a muted path's unanswered requests do not count.

## Fix

CLT-7's.

## Test

CLT-7's. The tester's script now counts 1,103 errors against the client's 1,102.
