# RF5-3: excluded long polls make a quiet TLS service read `broken`

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** A service under TLS, with spans, had 5 s polls in `spans.exclude` and one quick request a second. It read `broken` with every request good. The undone fix of [CL5-7](CL5-7.md) widened this to promises with a loose second target.

**Cause,** by reading. Under TLS the port cannot tell the polls' path. When nothing is answered for longer than the target, they are taken for a stall.

**Fix.** Not tried.

**Test.** `figures/rf5-3-tls-long-polls-at-a-quiet-service.py` in `tests/known-bugs`, expected to fail.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Under TLS with a filter, spans count, and the port's waits are no evidence. Test: `meter::where_spans_count_a_queue_at_the_port_raises_a_doubt_and_can_trigger_the_floor` in `crates/core/requests/tests/records/`. The script passes.
