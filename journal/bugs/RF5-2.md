# RF5-2: one allowed slow request at a quiet service read `broken`

**Found by** a model tester. The fix of [CL5-7](CL5-7.md) caused it.

**How it showed.** Under `p90 under 100 ms and p99 under 10 s`, each rare request of 6 s froze batch work for 5 s.

**Cause.** Every reminder of a waiting request counted as another miss.

**Fix.** That fix is undone.

**Test.** `targets::a_quiet_services_one_request_between_two_targets_is_no_stall`. The undone fix's own test had asserted the opposite of the same packets.
