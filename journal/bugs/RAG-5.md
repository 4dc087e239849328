# RAG-5: `logs --follow` prints a log again after disk errors

## Found by

A model tester.

## How it showed

40 lines of 20, after a host's file system failed and it was rebooted.

## Cause

By reading: segments that cannot be opened are taken for none, so the follower's offset is reset.

## Fix

Not tried.

## Test

None.
