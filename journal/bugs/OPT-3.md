# OPT-3: a restore as typed took the machine's name

## Found by

A model tester.

## How it showed

With `TAILBOUND_NAME` in the unit's settings and an empty folder, the restored server did not start.

## Cause

The manual's command gave no `--name`, and `sudo` does not read the unit's settings.

## Fix

The manual gives the flag. The program is unchanged.

## Test

None.
