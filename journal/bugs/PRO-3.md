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

An agent that started while a task was in back-off did not know that it had listened, and missed its refusals. That is now [handed over](RFG-4.md), at a stop and every 5 s.
The test is `an_agent_that_starts_during_a_back_off_counts_the_refusals`, seen to fail on the program before it.
