# TF-5: an outage with no spans was `holding`, and its report said `kept`

**Found by** a model tester.

**How it showed.** An HTTPS service shed all 360 requests of 9 s with a 503, before their spans began. It stayed `holding`. Those seconds had a coverage of 1 and nothing `unread`, which all fell in the tenth.

**Cause.** An answer is known to have no span once a later span has come, or after 12 s. It was dated at that moment, and raised no doubt until then.

**Fix.** It is dated when it was answered. Answers that are 2 s past the time for their spans raise the doubt at once, and that ends if the exporter had only stalled. The script now reads `holding` for 3 s.

**Left.** A query in those first 12 s can still find nothing `unread`.

**Tests.** `answers_that_all_lack_spans_are_soon_doubted_and_are_unread_in_their_own_seconds` and the one after it, in `crates/core/requests/tests/records/failures.rs`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
