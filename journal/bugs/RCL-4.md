# RCL-4: a failure just before a deadline beyond the target vanished

## Found by

A model tester, in the fix of [CLT-3](CLT-3.md). It was never released.

## How it showed

At a target of 900 ms and a deadline of 1 s, 150 calls got `DEADLINE_EXCEEDED` at 885 ms, and 3 counted.

## Cause

The call was judged by its age, and not by its deadline.

## Fix

Only a deadline within the target excuses a call.

## Test

A case in `a_call_that_ends_at_its_callers_deadline_is_one_that_its_caller_left`, which was not run on the faulty code.
