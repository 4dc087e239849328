# WEB-9: the search missed jobs that had ended or were refused

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

"None matches", for a job that `why` answered for.

## Cause

It searched only the jobs that are listed by default.

## Fix

It also searches the first 10,000 of all jobs and the latest refusals, and asks for the exact name. It says so where the list was cut.

## Test

`it_finds_jobs_that_do_not_run_and_says_where_a_page_or_list_ends` in `peers/dashboard/truth.rs`.
