# UCL-5: routers judged requests that `spans` leaves out by name or kind

**Found by** a model tester, in 0.4.0.

**How it showed.** A promise that its hosts kept was `missed for callers`.

**Cause.** A router knows only a request's method and path.

**Fix.** If `kinds` lacks `server`, routers count nothing. If `exclude` names a span, they hold no answer to a target, and a request that they give up on is still a miss.

**Test.** `a_request_that_a_spans_name_or_kind_may_leave_out_is_not_late`.

**Cost.** Only its hosts judge such a job's latency. A span's name that has a `/`, or only capitals, is still taken for a path or a method.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
