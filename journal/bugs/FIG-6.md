# FIG-6: under a sampler, late requests were dropped as long polls

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

135 of 1,350 requests were late and unsampled. Tailbound had 0 of 1,215, `holding` and `kept`.

## Cause

A long wait with no span was taken for a long poll if half of all requests had spans.

## Fix

No wait is taken for one if the job names any sampler but `always_on`, or its spans show a threshold. For a sampler that is chosen in code, 95% of the quick requests must have spans,
besides a balancer's checks.

## Test

`under_a_sampler_a_slow_request_with_no_span_is_no_long_poll`, in `crates/core/requests/tests/records/join.rs`, seen to fail with the fix taken out.

## Cost

A sampled service's long polls count as late until their paths are excluded.

## What is left

A sampler in code that drops only the slow requests, and writes no threshold, cannot be told from long polls.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed, with its limit. The port's count does not depend on any sampler. The test is that of [CL5-1](CL5-1.md).
