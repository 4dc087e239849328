# CLT-9: a long event stream counted again by its span

## Found by

A model tester.

## How it showed

Streams that lasted 310 s counted a second time, as late, and a healthy promise was `broken`.

## Cause

An exchange with no span is remembered for 300 s. A span that came later found none, and counted as a request of its own.

## Fix

Where the port is the measure, a served span that outlasts that memory is not a request. A served request that passes no watched port and lasts so long is then missed, if the task's other requests mostly do pass one.

## Test

`join::a_stream_that_was_answered_at_once_does_not_count_again_by_its_span_however_long_it_lasts`, seen to fail without the fix.
