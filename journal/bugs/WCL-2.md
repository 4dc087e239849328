# WCL-2: a span's name in `include` hid requests that hung

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** With `include = ["page"]`, 101 of 402 requests timed out, and `report` said that the promise was kept.

**Cause.** Routers left out every request that `include` did not name by its path. They also took `PAGE`, `GET` and `render/page` for methods or paths.

**Fix.** `Patterns::verdict_without_span` gives no verdict where a name in either list could change it, and such a request is a miss if it gets no answer. A good answer in time now counts as good. Since [VCA-1](VCA-1.md) only the misses had been judged, so one timeout would have broken any such promise.

**Test.** `without_its_span_a_request_has_no_verdict_that_a_name_could_change`, `one_hang_among_many_answers_breaks_no_promise_whose_filter_names_a_span` and `a_request_that_a_spans_name_or_kind_may_leave_out_is_not_late`.

**Cost.** If `include` names a span, an abandoned long poll is a miss unless `exclude` has its path.

**Not covered.** A name that looks like a path or a gRPC method, such as `Cart/Watch`, is taken for one. Callers still cannot judge a late answer under a filter of names: a program may give any name to any request's span, and nothing in the answer shows it. To judge those answers brings back [UCL-5](UCL-5.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
