# CI-8: a repeated export was acknowledged before it was safe

**Found by** a model, which ran the tests with stalls around system calls.

**How it showed.** An export of spans that had been acknowledged was lost in a crash of its agent.

**Cause.** Spans that wait over 100 ms for the disk are reported as rejected. Their repeat was taken for a duplicate, and acknowledged at once.
A list of the unsafe exports had since closed that, but it held 769, while at least 3,584 are recognised as duplicates. A repeat of one in between was still acknowledged.

**Fix.** That list is gone. The table of duplicates says which are known to be safe, and any other is offered again.

**Tests.** `spans_that_could_not_be_kept_are_not_acknowledged_after_many_others`, and for the first case `a_retry_of_spans_that_could_not_be_kept_is_not_acknowledged_either`.

**Cost.** Up to 64 KiB more for a task that exports spans.
