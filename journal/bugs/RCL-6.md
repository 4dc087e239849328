# RCL-6: `logs --follow` held a progress bar back

## Found by

A model tester, in the fix of [CLT-2](CLT-2.md). It was never released.

## How it showed

Nothing was printed in 15 s of output that had no newline.

## Cause

A follower held 10 MiB of an unfinished line.

## Fix

It holds 64 KiB, as before, and warns when it splits a line.

## Test

`logs::follow_prints_a_progress_bar_that_never_ends_its_line`. With the fix undone it waits for ever, and was stopped after 20 s.
