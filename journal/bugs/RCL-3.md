# RCL-3: long polls that a traced request wakes counted as late

## Found by

A model tester, in the fix of [CLT-7](CLT-7.md). It was never released.

## How it showed

In a chat room 290 of 330 requests were late, and the promise was `broken`.

## Cause

A poll had to be overtaken, and the request that wakes it never ends sooner.

## Fix

That half of CLT-7's fix was undone, with the half of its test that needed it.

## Test

`join::long_polls_that_a_traced_request_wakes_do_not_count_although_nothing_overtakes_them`. It was seen to fail with the fix undone.

## State

Since [one source](../one-source-for-requests.md) counts requests, every long poll counts until its path is excluded, and the test above has gone. So this is open again, as part of [RWT-4](RWT-4.md).
