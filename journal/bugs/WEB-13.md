# WEB-13: a refusal spoke of hosts "being emptied" when none was

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

"3 hosts being emptied", with no drain.

## Cause

A host that a replica is moved away from had the same obstacle as one that is drained.

## Fix

It has its own, `leaving`.

## Test

`a_host_that_a_replica_is_leaving_is_not_said_to_be_drained`.
