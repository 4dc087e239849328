# K10: gRPC over TLS was `holding` while it shed calls before their spans

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model, while measuring. A model tester wrote its script.

## How it showed

One call in ten was refused before its span began. The promise was `holding` and `kept`.

## Cause

On shared encrypted connections only spans were counted.

## Fix

Each time that the service answers a client's writes, at least one call has come. Such rounds in excess of the spans are unknown requests ([FIG-24](FIG-24.md)), so beyond the error budget the
promise is `unmeasured` and not `kept`. A first try took spans that were merely 3 s behind for missing, so a round now waits until a later span has come.

## Test

`calls_on_shared_connections_that_are_shed_before_their_spans_are_unknown`, in `crates/core/requests/tests/records/join.rs`, seen to fail with the fix taken out.

## Cost

A service whose clients stream over TLS can have more rounds than spans, and then reads `unmeasured` ([RWT-1](RWT-1.md)). Only connections with 16 quick answers are looked at ([RWT-3](RWT-3.md)).

## What is left

At first all calls that overlapped on a connection shared a round. Now only those within 5 ms do (`shed_calls_are_unknown_although_the_others_overlap_on_their_connection`, seen to fail without that).
Closer writes may be one call's headers and message, and one record may hold any number of calls, so nothing at the port gives their number. A busy connection can still hide shedding, as the script in
`tests/known-bugs` shows. So can a host that may not read packets. Never saying `holding` in those cases would
have taken that state from every such service, healthy or not.

## Since [one source](../one-source-for-requests.md) counts requests

One TLS record may hold any number of calls, so the port cannot count them. Spans count there, and the promise is neither `holding` nor `kept` unless its job says `measure = "spans"`, which promises the handler's time alone. Test: `meter::spans_count_where_the_port_is_blind_and_vouch_only_for_a_promise_of_the_handlers_time` in `crates/core/requests/tests/records/`.
