# WEB-11: `why` cut its list of hosts without a word

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

A job that 60 hosts refused showed 19.

## Cause

The findings end at 20.

## Fix

A last line counts the rest, and names `--host`.

## Test

`it_finds_jobs_that_do_not_run_and_says_where_a_page_or_list_ends` in `peers/dashboard/truth.rs`.
