# WEB-6: a silent host held up a job's page

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

With one agent paused, the page stalled for 4 s at each refresh, blamed the server, and kept an old state.

## Cause

It waited for the tasks' output, and the server waits for each host.

## Fix

The page waits half a second for the output, and then shows what it last had, with a note.

## Test

`failures_that_cannot_be_seen_are_unknown_and_a_silent_host_holds_no_page_up` in `peers/dashboard/truth.rs`.
