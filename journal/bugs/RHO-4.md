# RHO-4: a task that filled the disk and tidied up was run for ever

## Found by

A model tester, retesting [K34](K34.md).

## How it showed

It ran 12 times in 30 s on three hosts, with no retries.

## Cause

The agent searched for its files only once it had failed, when they were gone.

## Fix

The agent also searches as the disk fills up, in the background, and goes by either result. A task that removes its files before that search reaches them is still excused.

## Test

`one_that_removes_its_files_before_it_fails_is_not_excused`.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
