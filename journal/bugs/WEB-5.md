# WEB-5: every promise was on probation after a server's restart

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

For 3 to 6 s, a restarted server showed promises that had long held as `probation`.

## Cause

Each server counted a replica's first five windows from its own start.

## Fix

A replica of a proven version that has been up for longer than its probation needs no count. Before the server has heard its host, the promise is `unmeasured`. A restarted server still does not know of an earlier breach that may relapse.

## Test

`a_server_that_has_just_started_knows_nothing_and_then_the_true_state`.

## Later

Since [K15](K15.md), a restarted server knows of earlier breaches.
