# K8: a request can count twice, or not at all, across an agent's restart

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model, while measuring.

## Cause

One agent counts a task's requests at its port up to a moment that it writes down, and the next counts later ones by their spans. A reply and its span can fall
on different sides of that moment. After a crash on a stalled or full disk, the moment that was written is older than the windows that were sent.

## Fix

Partly fixed. A span starts after its request came in, so its start can settle what its end cannot.

- An agent that stops also writes down when its oldest open request came in. A span that started before that was counted. The time follows the file's rows, where older agents ignore it.
- A span that started while no packets were seen, and before the first request that was, counts although it ends later.

## Test

`a_request_whose_span_outlasts_its_reply_counts_once_at_either_end_of_an_absence`, in `crates/core/requests/tests/records/join.rs`. Without the first half it counts 510 of 500, and without the second 890 of 900.

## What is left

Requests that came in after one that is still open count twice if their spans outlast the handover, and so do all such requests after a crash. Under steady load, as many used to be missed at the other end, which hid this in the total.
A script in `tests/known-bugs` shows the first. The cure is to hand over each open request's arrival, and to pair spans with those.

For a crash on a stalled disk, an agent could hold its windows back until the moment is on disk, but that disk would then silence a healthy host.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Spans never count for a task whose port does, so nothing is handed over, and the requests of an absence are uncounted at a lower coverage. Tests: `meter::spans_neither_fill_an_agents_absence_nor_count_again_after_it` in `crates/core/requests/tests/records/`, and `a_request_that_a_stopping_agent_counted_is_not_counted_again_by_its_span` on a cluster.
