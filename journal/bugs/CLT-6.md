# CLT-6: spans made slow readers late

## Found by

A model tester.

## How it showed

With OpenTelemetry on, 58 of 60 slowly read downloads were late. Without it none was.

## Cause

A reply that waited for its reader took its span's duration, which holds the reader's time.

## Fix

A plain reply keeps the port's time. A failed span still fails it. Under TLS the bug stays: the same fix hid a service's own pauses there, and was undone ([RCL-2](RCL-2.md)).

## Test

`join::a_slow_readers_time_stays_off_the_clock_although_it_is_in_the_span`. It was seen to fail without the fix, and the tester's script passes.
