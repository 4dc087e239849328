# USE-1: an inner SERVER span hid the slow, failed outer one

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

60 of 300 requests took 400 ms and failed in their outer span. Tailbound had none, and with an INTERNAL span between the two it had 360 requests.

## Cause

An inner span whose parent was not in its export counted at once, and the outer one was then dropped. Only the nearest missing parent was remembered.

## Fix

Once a task has been seen to nest its spans, such an inner span waits for the outer, through any spans between them. It counts by itself if its ancestors turn out to be no
request, if a second span names the same parent, or after 10 s. Before that it counts at once, and the outer one counts too if it is 50 ms longer or alone has failed.
The inner one then stands for the next request that is no worse. Without that the tester's script counted 301 of 300.

## Test

`the_outer_span_decides_though_it_comes_in_a_later_export` in `crates/node/ingest/src/batch.rs`, seen to fail with the wait taken out.

## Cost

Under 1 MiB more for a task whose SERVER spans have parents that are exported later.

## What is left

The first few may count twice if no later request is as quick as their inner spans. So do those of an SDK that does not say whether a parent is remote.

## Since [one source](../one-source-for-requests.md) counts requests

Where the port counts, spans add no requests, so none counts twice. Where spans count, an SDK that does not say whether a parent is remote is now treated like the others once its task has nested any spans, except that its inner span counts at once (`an_inner_span_whose_parent_may_be_remote_stands_for_its_outer_one` in `crates/node/ingest/src/batch.rs`). The first few cannot be fixed. Nothing in an inner span says whether its parent is a SERVER span that is still to come, or the program's whole run, which never comes. Holding it back would delay every such service's verdicts by 10 s, past the throttle's 5 s. The error is one extra good request for each that is in flight when nesting is first seen, and no miss is hidden.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
