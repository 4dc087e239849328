# RWT-4: naming the SDKs' default sampler makes long polls late

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, in the fix for [FIG-6](FIG-6.md).

**How it showed.** With `parentbased_always_on`, 40 untraced long polls of 400 requests counted as late.

**Cause.** That sampler drops a span whose caller was not sampled, so a missing span does not show that a request is a long poll.

**Fix.** The port reads what the caller asked for. Under that sampler, a plain HTTP/1 request with a sampled `traceparent`, or with no header of any tracing format, would have had a span,
and so can be a long poll. One whose caller was not sampled still counts, as FIG-6 needs.

**Tests.** `join::under_a_sampler_that_follows_callers_a_long_poll_is_one_that_should_have_had_a_span`, seen to fail without the fix, and
`connections::a_request_wants_a_span_unless_its_caller_may_have_asked_for_none`. On the program, 40 of 40 long polls were late before the fix, and none after.

**Cost and limits.** Such a job's headers are looked through once more. Under TLS or HTTP/2, and under a sampler that keeps a share, long polls still count until they are excluded by path.
`tests/known-bugs` has a script for the last.

## Since [one source](../one-source-for-requests.md) counts requests

It cannot be fixed: a poll with no span and a slow reply that was not sampled are the same packets. Both count as late under every sampler, and `status` suggests `spans.exclude`. The test is that of [CL5-1](CL5-1.md).
