# CLT-6: spans made slow readers late

## Found by

A model tester.

## How it showed

With OpenTelemetry on, 58 of 60 slowly read downloads were late. Without it none was.

## Cause

A reply that waited for its reader took its span's duration, which holds the reader's time.

## Fix

Such a reply keeps the port's time. Under TLS it is remembered, so that its span is not charged to a later request. A failed span still fails it.

## Test

`join::a_slow_readers_time_stays_off_the_clock_although_it_is_in_the_span`. It was seen to fail without the fix, and the tester's script passes.
