# CL5-6: a pause of the agent loses a traced service's untraced requests at a coverage of 1

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

A Flask service left one path out of its tracing. A quarter of the requests went there, and all got a 500. In each of six pauses of 4.5 s, two seconds read 0 errors of 30 where the client had 10 of 40. The manual names the loss, but says that coverage shows it. A service with no spans at all was right.

## Cause

By reading: `close` in the coverage crate's `reporter.rs` takes spans as the basis of any second that has one and that the port missed. So the exporter vouches for the whole gap, although the port had been showing requests with no span.

## Fix

Open. None was tried.

## Test

`tests/known-bugs`, expected to fail. CI leaves it out as slow.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. An exporter never vouches for a gap at the port. Test: `spans_do_not_vouch_for_a_gap_of_the_ports` in the coverage crate. The script passes.
