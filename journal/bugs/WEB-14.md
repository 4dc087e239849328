# WEB-14: a malformed address was blamed on the server

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

The banner for a failed server came up.

## Cause

Any error in reading the address, and any 400, was taken for the server's.

## Fix

Such an address says that there is no such page, and a 400 shows its message. Two of the tester's leads went with it: a refused token is dropped, so that changing tabs does not wipe the form, and silent hosts no longer crowd a host in breach out of the list.

## Test

`it_finds_jobs_that_do_not_run_and_says_where_a_page_or_list_ends` in `peers/dashboard/truth.rs`. The two leads have none.
