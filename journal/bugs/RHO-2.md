# RHO-2: the wait for a container's filter used up its timeout

## Found by

A model tester, in the fix that lets a container's output filter finish. It was never released.

## How it showed

A command that left a helper and exited with 0 after 3.2 s of 4 was failed as timed out.

## Cause

Process 1 waited a second for the helper, and the timeout is judged on process 1.

## Fix

It waits for half of the time that is left, at most.

## Test

`the_wait_for_what_a_command_leaves_ends_before_the_tasks_timeout` covers the rule. Only the tester's script covers a real container.
