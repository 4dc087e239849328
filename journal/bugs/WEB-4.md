# WEB-4: a job was explained by throttles from after its end

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

Ten minutes after a batch job had ended, its page listed throttles of other jobs.

## Cause

A record that is read back dates its tasks' ends at that moment, and `why` went by those times.

## Fix

[K18's](K18.md): `why` no longer goes by times.

## Test

K18's. No test waits the ten minutes.
