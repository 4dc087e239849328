# CLT-7: a backlog was taken for long polls

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

Behind a blocked Node.js event loop the client had 614 requests late, and Tailbound 363. The same cause hid a hang of 25 s: [CLT-8](CLT-8.md).

## Cause

The blocked loop held its exporter too. Long requests whose spans had not come within 600 ms voted their path down as a long poll, and eight undid any history.

## Fix

A missing span is no vote against a path whose latest requests had spans. What is left: a path that has had fewer than eight traced requests, net. Asking that later requests overtake the wait closed that too, but made real long polls late, and was undone ([RCL-3](RCL-3.md)). Untraced long polls on a path that also has traced requests now count as late.

## Test

`join::a_backlog_whose_spans_are_held_up_with_it_is_not_taken_for_long_polls`. It was seen to fail without the fix, and the tester's script passes.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Nothing is taken for a long poll. The test is that of [CL5-1](CL5-1.md), and the script passes.
