# CON-9: replies that waited behind others for a long way were late

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** A client 60 ms away fetched 200 values in a Redis pipeline, or 40 files over HTTP/2. The idle service had 5,275 of 6,150 and 1,505 of 1,600 late. A slow reader of a pipeline did the same.

**Cause.** Nothing was taken off a reply's clock before its first byte.

**Fix.** A connection sums the gaps in which TCP held bytes back. Where replies leave in order, those behind have them taken off, as they could not have left sooner. In HTTP/2 a reply could have passed the others, so a slow handler and a prompt one look alike behind a backlog. There the wait is doubt, as is a wait for a window that others used up. Neither makes a request overdue.

**Tests.** `backlogs::a_pipelines_wait_behind_its_own_replies_is_the_ways` and `backlogs::a_stream_behind_others_may_not_have_been_ready_and_is_unknown`, seen to fail without the fix. The tester's Redis case has 0 of 6,150 late and is `kept`.

**Cost and limits.** The tester's HTTP/2 case has none late but all 1,600 unknown, so it is `unmeasured`. Calling them good would hide a slow handler beside any download.

## Since [one source](../one-source-for-requests.md) counts requests

The HTTP/2 case cannot be fixed. While TCP holds earlier replies back, a handler that was ready at once and one that became ready as its turn came send the same packets. So those replies are unknown, and never good or late. Test: `backlogs::a_stream_behind_others_may_not_have_been_ready_and_is_unknown` in `crates/core/requests/tests/records/`. Such a job can say `measure = "spans"`.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
