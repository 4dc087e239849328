# RHO-5: a keeper that is killed during a launch can let the task run twice

## Found by

A model tester, retesting [K13](K13.md).

## How it showed

3 of 3,000 short tasks did their work twice, in 68 kills of the keeper.

## Cause

The task gets its go-ahead before the keeper has written its process down, so nobody later knows of it.

## Fix

None. The manual promises a batch task at least once, and allows this repeat. Writing the process down first was weighed: a keeper that died between the two steps would then leave a task that never ran noted as failed, unless the task killed itself in a way that the reaper ignores.

## Test

`tests/known-bugs` keeps its script.
