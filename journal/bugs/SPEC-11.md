# SPEC-11: the forwarder ignored part of a collector's answer

**Found by** a model, reading the code against the OTLP specification at c88506b.

**How it showed.** An export that the collector partly rejected counted as forwarded, and a `Retry-After` that was a date was not waited for.

**Cause.** Only the status, and a number of seconds, were read.

**Fix.** `ingest/src/forward/answer.rs` reads `partial_success` in both encodings, and both forms of `Retry-After`. A partly rejected export is reported
as [not forwarded](CLI-21.md).

**Test.** `forwarding::a_collectors_date_to_retry_at_is_kept_and_what_it_rejects_is_not_called_forwarded`, which failed without the fix.

**Cost.** None that users notice.
