# K11: a version that fails every request inside TLS rolls out

## Found by

A model, while measuring. A model tester wrote its script.

## How it showed

An HTTPS service with no spans was given a version that answers only 500. The deploy succeeded.

## Cause

The status is encrypted. The two versions differ in nothing that the host can see but a few bytes of each reply's length.

## Fix

The host still cannot read the answers, so the default fails closed. A promised version needs an answer that was seen to succeed: by an `http`, `https` or `grpc` check, at its port, or by a span. `allow_unverified` waives that.

Judging by the length of replies was rejected, since sound versions change it just as often. So was judging by the doubt `Unread` alone: a few requests of one odd client raise it at a service that is otherwise read.
The host therefore says which tasks have had no success at all. A stop-first job is refused at once, because its rollout would stop an old replica before it could tell.

## Test

`checks::a_version_that_fails_inside_tls_does_not_replace_one_that_works` with real servers, and `unverified.rs` in the planner. The tester's script passed before it was removed.

## What is left

A check proves only its own path. A service whose answers can be read, and whose clients keep to the old replicas, still rolls out on readiness alone.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
