# END-1: the death of all relays shrank a list of endpoints

## Found by

A model tester.

## How it showed

For up to a second, 1 or 2 of 3 healthy replicas were listed.

## Cause

The last host to fall silent counted as one that could take over.

## Fix

See [REJ-2](REJ-2.md).

## Test

`a_silence_of_all_takes_nothing_as_it_begins_or_ends`, seen to fail without the fix.
