# RAG-1: a task that ends as its keeper is killed loses its last output

## Found by

A model tester.

## How it showed

20 or more of 150 logs were empty after 53 kills that were aimed at launches, with no note.

## Cause

The reaper opens a task's pipes only once the keeper has gone. If the task has ended by then, the kernel has dropped their contents.

## Fix

The keeper passes its reaper a descriptor of each FIFO before the task starts (`keeper/custody.rs`). Passing only the name would leave a race.

## Test

`failures::a_task_that_ends_just_before_its_keeper_keeps_its_last_words`, seen to fail without the fix. The test beside it no longer waits for the reaper to open the FIFO.

## Cost

The reaper has one more thread, which wakes each second, and one descriptor for each task.

## Left

A keeper that is killed between reading from a FIFO and writing to the log loses that read, 32 KiB at most. That is known from the code alone.

## Later

[RH5-3](RH5-3.md) closed most of what this left, and has the rest.
