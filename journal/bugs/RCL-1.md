# RCL-1: a version that had lost its certificate was `kept`

## Found by

A model tester, in the fix of [CLT-5](CLT-5.md). It was never released.

## How it showed

750 of 750 TLS clients failed, while a metrics port was scraped in plain text.

## Cause

One good answer at any port excused every refused hello.

## Fix

CLT-5's fix was undone.

## Test

`tls::a_service_that_has_lost_its_certificate_fails_although_it_serves_a_plain_request`. It was seen to fail with the fix undone.

## State

Fixed, judged by reading. The test above has gone. Such a hello is now unknown, and [CLT-5](CLT-5.md) has the test.
