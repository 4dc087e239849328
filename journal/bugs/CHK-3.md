# CHK-3: a task's last answers and resets were not counted

## Found by

A model tester.

## How it showed

A service that exited with requests in flight lost them all, about every second time, at a coverage of 1. The report said `kept`.

## Cause

The watch was dropped as soon as the exit was reaped. The kernel holds packets for 20 ms and the reader rests for 40, so the last ones were never read.

## Fix

An exit no longer ends the watch ([PRO-3](PRO-3.md)). The task's end only notes the moment, and the task is forgotten once the ring has been read past it. Later packets go to a
successor on the same fixed port. A request that still waits then has a reply in the kernel's queue, so it is unknown and not failed.

The same tester's lead on fast starts had the mirror cause: the tap was opened on another thread while the task was launched. A committed task's launch now waits for it.

## Test

`last_answers_resets_and_refusals_count_through_a_crash_and_its_back_off`, in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before the fix. The wait at launch has no test of its own: the loss showed in 4 starts of 40.

## Cost

A committed task's launch waits for the guard's thread, and the first on a host for the tap to open. It waits 2 s at most.
