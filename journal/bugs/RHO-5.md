# RHO-5: a keeper that is killed during a launch could let the task run twice

## Found by

A model tester, retesting [K13](K13.md).

## How it showed

3 of 3,000 short tasks did their work twice, in 68 kills of the keeper.

## Cause

The task got its go-ahead before the keeper had written its process down, so nobody later knew of it.

## Fix

The keeper writes the process down first. If it dies before the go-ahead, the process reads that file itself, and runs only if it is in it.

Having the process kill itself was weighed: a next keeper that had adopted it by then would count the signal as the task's failure.

## Test

`failures::a_task_whose_keeper_dies_as_it_writes_the_launch_down_runs_once`, seen to fail without the fix. A unit test in `keeper/spawn.rs` covers a death just after the write.

## Cost

A task starts later by that write, which is not synced.
