# RHO-3: a task that overran its timeout with no keeper alive succeeded

## Found by

A model tester, in the fix of [K13](K13.md). It was never released.

## How it showed

With agent and keeper dead, a task ran for 8 s with a timeout of 3 s, and exited with 0. It was `succeeded`.

## Cause

Only the keeper noted an overrun.

## Fix

The reaper does so for the tasks that it inherits.

## Test

`a_timeout_fails_the_task_that_outlived_it_with_no_keeper_alive`.
