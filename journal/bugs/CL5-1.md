# CL5-1: one slow request at an untraced path hid that path's prompt errors

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester; c88506b has it too.

**How it showed.** A traced Flask service had one path without spans. After one request to it took 0.6 s, 250 of 1,000 requests got a prompt 500 there. Tailbound counted 750, all good.

**Cause.** A long wait with no span muted its whole kind of request, and only a span could undo that.

**Fix.** A reply within the tightest target counts, good or failed, unless the job's filter may name its kind. Counting only the failures would have inflated their share.

**Test.** `join::timely_replies_count_at_a_path_that_has_long_polls_and_no_spans`, seen to fail without the fix.

**Cost and limits.** Polls that are answered at once now count as requests. Slower replies at such a path are still left out, failed or not, as they cannot be told from polls.
A path that resembles a route in the job's filter stays muted as before.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed, with its limits. No request is left out for want of a span. Test: `meter::a_slow_request_is_late_and_a_prompt_error_has_failed_whether_or_not_a_span_comes` in `crates/core/requests/tests/records/`.
