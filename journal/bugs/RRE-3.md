# RRE-3: after a power cut, a log that was being read held a run of NULs

## Found by

A model tester, in the fix of [RUN-10](RUN-10.md).

## How it showed

648 to 2,764 NULs stood before the restarted task's first line. No line was lost.

## Cause

Once a log's last block is on the disk, as after a read's sync, ext4 can commit the size of later appends to that block without their data.

## Fix

The agent cuts trailing NULs off a log before it is first read or written after a boot (`logs/mend.rs`). Cutting at the first append would be too late: a follower may have passed them by then.
It cuts only logs that are marked as having no NUL of the task's own, so no offset that a reader holds is given out again.

Reading the code showed a related fault: a reader stuck for good at a segment whose end the cut had taken, if a later segment existed. It now skips the gap, and is told so.

## Test

`power_cut::a_power_cut_leaves_no_nuls_in_a_log_but_those_that_its_task_printed`, seen to fail without the fix.
`a_reader_gets_past_a_segment_whose_end_was_lost` was not run on the earlier code.

## The remainder

That fix left the run in the log of a task that had printed a NUL itself, and a run that was not at a segment's end. The mark is now gone. Each segment has a list of its task's own NULs,
and is cut at the first that is not listed: see [the decision](../durable-logs.md). The test above has a third task for this, with which it fails on 273a428.

A segment that an earlier release wrote has no list, so what was in it at the upgrade stands as it is.
