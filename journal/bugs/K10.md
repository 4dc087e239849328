# K10: gRPC over TLS was `holding` while it shed calls before their spans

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

A service with streams over TLS can have more rounds than spans, and then reads `unmeasured` ([RWT-1](RWT-1.md)). Only connections with 16 quick answers are looked at ([RWT-3](RWT-3.md)).

## What is left

Calls that overlap on one connection share a round, so a busy connection can hide shedding. So can a host that may not read packets. Never saying `holding` in those cases would
have taken that state from every such service, healthy or not.
