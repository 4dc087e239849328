# RAG-5: `logs --follow` prints a log again after disk errors

## Found by

A model tester.

## How it showed

40 lines of 20, after a host's file system failed and it was rebooted.

## Cause

By reading: segments that cannot be opened are taken for none, so the follower's offset is reset.

## Fix

Only a folder or a segment that does not exist counts as none. Any other error goes to the reader, whose offset stays.

## Test

`logs::tests::a_log_that_cannot_be_read_is_not_taken_for_an_empty_one`, seen to fail without the fix.

## Cost

One segment that cannot be opened makes the whole log unreadable until it can.
