# ZK-6: an outage whose requests are abandoned shrinks the reservation

**Found by** a model tester.

**How it showed.** A dependency hung for 30 s, and clients left the costly requests before the target. The reservation fell from 0.39 cores to 0.22 or 0.31, where the promised rate takes 0.33. The promise could read `holding`. Release 0.6.0 has it too.

**Cause.** `tells_cost` goes by failures and misses, and unknown requests are neither.

**Fix.** Windows with too many unknown requests lower no cost either.

**Test.** `sizing::an_outage_of_a_dependency_makes_no_request_cheaper`.
