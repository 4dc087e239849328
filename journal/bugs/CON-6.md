# CON-6: one client that half-closed brought PUB-2 back

**Found by** a model tester, in the fix of [RFG-5](RFG-5.md).

**How it showed.** After one probe as from `nc -N`, 60 of 600 requests were late whose clients had left after 20 ms.

**Cause.** One taken reply decided what every early close meant, and a late reply that was left never changed that.

**Fix.** Clients that close their side with the request and those that close it later are scored apart. A late reply that is left lowers its score if other clients are being answered in time, which they are not in a stall. A score that reaches its floor is forgotten.

**Tests.** `clocks::one_client_that_closed_its_side_and_waited_does_not_speak_for_those_that_leave`, seen to fail without the fix. `clocks::a_long_stall_is_seen_to_its_end_where_clients_close_their_side_and_wait` guards RFG-5. The tester's case has 0 of 540 late.

**Cost and limits.** Clients that leave within 5 ms of their request look like the probe. After each probe, one of them is late and 16 are unknown.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
