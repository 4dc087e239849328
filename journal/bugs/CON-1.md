# CON-1: a pause in one HTTP/2 reply was forgiven for the gaps between others

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester; c88506b has it too.

**How it showed.** On one connection to Node.js, one reply in ten paused for 400 ms. The client had 250 of 2,500 late, Tailbound had 3, and the report said `kept`.

**Cause.** The idle gap before each other reply followed a large burst and ended with a packet of the client's, its next request. So it looked like a wait for an acknowledgement, and every begun reply on the connection had all such gaps taken off. Likewise, when other streams used up HTTP/2's window for a moment, a paused reply was forgiven its whole pause.

**Fix.** A gap is a reply's own wait only between two packets of that reply. A wait behind other streams is doubt, and counts only since TCP last had nothing to send. Doubt is new: it stays in the request's time, and a request that only doubt makes late is unknown. [CON-3](CON-3.md) and [CON-9](CON-9.md) share the rule.

**Tests.** `backlogs::a_streams_pause_is_not_forgiven_for_the_gaps_between_other_replies` and `backlogs::a_streams_pause_is_not_forgiven_when_others_use_up_the_room`, seen to fail without the fix. The tester's case has 250 of 2,500 late.

**Cost and limits.** Each waiting request takes about 40 bytes more. Doubt is weighed against the loosest target only, so against a tighter one it counts as the service's time.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed, with its limit: each target is judged by both bounds. Test: `bounds::the_truth_always_lies_within_the_bounds` in `crates/core/requests/tests/records/`.
