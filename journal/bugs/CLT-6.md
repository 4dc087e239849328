# CLT-6: spans made slow readers late

The last section has its present state. The scripts and tests that the others name may be gone.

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

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. A span's duration never replaces the port's. An encrypted reply is not over while its client's window is shut, and one that goes on after a silence is unknown. Test: `tls::a_reply_that_goes_on_after_a_silence_is_not_good_unless_it_waited_for_its_reader` in `crates/core/requests/tests/records/`. The script passes.
