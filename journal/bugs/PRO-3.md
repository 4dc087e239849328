# PRO-3: a crashed service's refused requests were not counted

## Found by

A model tester.

## How it showed

472 requests were refused in 24 s of back-off. None was counted, nothing was throttled, and the report said `kept where measured`.

## Cause

Each exit made the guard forget the task, and each restart counted as "before the task first listens".

## Fix

The watch, the windows and the controller's record belong to the task, and last until it ends. While it has no process it is left out of the host's digest, as before,
so that refusals which cost no CPU do not enter its capacity.

## Test

`last_answers_resets_and_refusals_count_through_a_crash_and_its_back_off`, in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before the fix.

## Cost

A service that keeps crashing under traffic holds its host's batch work at the floor.

## What is left

An agent that starts while a task is in back-off does not know that it has listened, and counts its refusals only once it has listened again.
