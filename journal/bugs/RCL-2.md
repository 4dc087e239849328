# RCL-2: a service's pause in a large TLS reply counted as good

## Found by

A model tester, in the fix of [CLT-6](CLT-6.md). It was never released.

## How it showed

50 of 250 replies paused for 1.5 s, and none counted as late.

## Cause

Any wait for the client made the span's later end be ignored, and under TLS only the span shows that end.

## Fix

CLT-6's fix was undone for replies that cannot be read.

## Test

The last lines of `a_slow_readers_time_stays_off_the_clock_although_it_is_in_the_span`, which were not run on the faulty code.

## State

Fixed, judged by reading. The test above has gone, and the last one of [CLT-6](CLT-6.md) covers the case.
